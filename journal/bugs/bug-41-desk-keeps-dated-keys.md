# Bug 41: a corrupt position 1 could make a desk keep its dated keys

**Open in part.**

**Found by** the independent reviews of privacy and of the recorded defects at commit 4cd39cd.

**How it showed.** Gateways served the boards, and called every outcome expired, or refused every upload, or withheld the rounds' keys. A desk that was seized ten days later gave away a deleted tip.

**Cause.** All erasure waited for an outcome, which position 1 chooses. The same held for conversations' keys, and the key of an unfinished tip waited for a board.

**Fix.** Keys are erased by the [lower bound on the time](../../docs/messenger.md#what-time-has-certainly-passed), which signed keys raise and the running time advances. A contact that gets no outcomes erases its keys every 20 rounds, and a free line's dummy contact
does the same writes. Boards that expire unread end the tips that waited for them. The reader's progress counts only while the clock agrees with the bound, because the reader skips boards by the clock, and a read during which the clock was set back counts for nothing.

**Tests.** In `messenger`: `TestAGatewayCannotMakeADeskKeepItsOldKeys`, `TestWithheldKeysAndBoardsKeepNoDatedKeyAcrossRestarts`, `TestWithheldBoardsKeepNoKeyOfAnUnfinishedTip`, `TestWithheldKeysKeepNoConversationKey`, `TestBoardsThatAWrongClockSkippedKeepTheirKey` and `TestADeskThatCannotLearnTheDateKeepsItsKeysAndSaysSo`.
`TestAWrongClockLosesNothing` ran for 40 rounds from round 15 and then resumed in round 20, which no real clock allows. It now resumes in round 55.

**A review found** that the clock was checked when the progress was saved, and not when it was made. If the clock was set in between, the desk erased the key of boards that it had skipped. The reader now checks it (`TestProgressMadeWithAWrongClockErasesNoKeyOnceTheClockIsSet`).

**A second review found** a gap in the argument below. It holds for a machine that was off, but gateways could also hide the time for which only the messenger was stopped, although the system's monotonic clock had counted it.
On Linux the `clock` record now holds that clock's reading and the boot's ID, and the next run or command in the same boot adds the difference to the bound, less a thousandth for drift (`TestWithheldKeysCannotHideTheTimeThatADeskWasStopped`).
macOS and Windows could do the same. That is not built, because we could not test it.

**A third review found** that a container's time namespace shifts the monotonic clock under the same boot ID. A store that moved into one took the shift for time that had passed, so a clock that was ahead could erase keys early.
Readings are now compared only if their shifts are equal (`TestAShiftedClockIsNotTakenForTimeThatHasPassed`). Two running clones of one virtual machine still look like one boot, and nothing that we read tells them apart.

**A fifth review found** that the argument below had assumed that a messenger talks only to gateways. It also reads the table, so [the permits of positions 2 and 3](../stolen-keys.md#time-from-the-table) now raise the bound, and position 1 alone can no longer hide the time for which a device was off (`TestPosition1CannotHideTheTimeThatADeskWasOff`, `TestOneOtherPositionsWordErasesNoKey`).
That has two costs. Those two positions together can erase keys early on a device whose clock is ahead. And a desk that returns while only the gateways are out of reach now begins to use up its time for catching up, as it already did if keys came and boards did not.

**Cost.** One write for each line every 20 rounds, while no outcomes come. Whoever has a store and its passphrase learns the ID of the boot in which it last ran, and can find that in the machine's logs. Backups leave it out (`TestABackupNamesNoBoot`).

**Left, because the desk cannot tell the cases apart.**

- Time for which the desk was off counts only once signed keys or those permits come, and a desk that never had any keeps its keys. Until then it sees the same as a desk whose clock has jumped ahead, and erasing would destroy the keys of days to come, which its published card names. The user is warned.
  That takes position 1 and one other, a network without table servers, or whoever blocks the links. Erasing only the past days' keys is no safer, since a clock that is ahead calls today a past day.
  A clock that counts sleep would not help: the system takes that time from the hardware clock, which may be the wrong one. The expected failure is `TestBugWithheldKeysCannotHideTheTimeThatADeskWasOff`.
- A withheld board keeps its day's key until that board expires, which is at most a day. The board may as well be on a gateway that is down, and only that key opens its knocks.
  Whatever can open the missing board can open the day's others, so no fix is possible with one X25519 key a day. Erasing the key would lose knocks whenever a gateway is down at midnight, and a key for each round would make a card 17 MB.
  The desk cannot prepare for the missing board and then erase the key, because each knock's secret depends on an ephemeral key that only that board shows.
  This proves nothing about other designs. Shorter key periods shorten the exposure and lengthen the card in proportion, but keep the fault. Forward-secure or puncturable encryption would remove it, but the known compact schemes
  need pairings and much longer ciphertexts than X25519's 32 bytes, for which a knock has no room.
  **An attempt that failed.** A prototype gave each round an X25519 key of its own, as the value of a polynomial whose n coefficients are the day's keys. A source computes the round's public key from the card, and the knock is unchanged.
  The desk can then erase the coefficients on time, and keep only the keys of the missing boards. With n = 2, 13 and 100, the keys of n − 1 withheld boards did not open another board, but interpolating those of n did.
  The card would grow from 61 KB to 70, 172 and 983 KB. Any linear combination of n keys has this limit, and position 1 can withhold 100 boards as easily as one. That would have passed the test and left the fault, so it was not adopted.
  The expected failure is `TestBugAWithheldBoardKeepsNoKeyToTheDaysOtherBoards`.

**A fourth review** checked both arguments, and found no gap. A question to the user could confirm the date after a time spent switched off, but a desk runs unattended, and a wrong answer would erase keys for good.

**Checked.** An independent tester, a model, read the use of the permits and its tests, and found nothing wrong. It did not try withheld keys or a wrong clock on real programs.
