# Bug 80: a stolen gateway could spoil every copy of a page that came slowly

**Found by** the developer who went through what the fix of [bug 12](bug-12-stolen-gateway-hides-boards.md) had left.

**How it showed.** On a fake clock, a page of 25,000 boxes took an honest gateway four minutes to send, as it may in a flood of knocks on a slow link. A stolen gateway added one wrong box whenever it was asked.
The desk never got that board, although it did if the stolen gateway only hung up.

**Cause.** A reader leaves a gateway after one turn of 170 s, or when one leaf takes over 23 s. So the stolen gateway had a part in every copy of a slow page, and each copy failed its check.

**Fix.** If a wrong page came from several gateways and took longer than a turn, each visit may now last twice as long as that copy took, until the page is right (`Reader.stay`).
Once a page has been wrong, a reader also returns to a gateway whose leaf timed out, as it already did to one that hung up. This depends only on the clock and on public bytes.

**Test.** `session.TestAStolenGatewayCannotSpoilAPageThatTakesLongerThanATurn`, with two ways to spoil, two speeds, and two or three gateways. Seven of its eight cases with a wrong box failed in one run without the fix.

**Cost.** A stolen gateway gets the longer visits too. It can cause them only while the honest gateways leave a page unfinished, and each is at most twice the time that the page has already cost. Its debt then makes the reader avoid it.

**What failed.** Allowing the longer visit only after a gateway had used up its turn. On the slower link, connections ended earlier, because a leaf timed out.
