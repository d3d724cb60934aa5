# Bug 263: a desk that was made while its clock was fast skipped tips without a word

**Found by** an independent test of the clients, with wrong clocks, full disks and floods.

**How it showed.** The owner made a desk, saw that the clock was wrong, set it and started again. A tip that was posted before the false time of creation was never shown, although the network still had its boards.

**Cause.** A new desk began at the round that its unchecked clock showed. It went back only while that round was still to come.

**Fix.** A desk remembers that this round is a guess. It trusts the guess only in its very first run, if that begins within 20 rounds. Otherwise it starts at the oldest board that is kept, and warns of none from before its creation.

**Tests.** `messenger.TestADeskThatWasMadeUnderAFastClockMissesNoTip` fails without the fix.

**Cost.** A desk that is first started over ten minutes after it was made reads a day's boards once. The guess can still be wrong if the clock is set before the first run, and that run happens to begin within 20 rounds after the false time.
