# Bug 246: the sender of a disappearing file that failed was left with no word of it

**Found by** an independent test of the messenger and its store.

**How it showed.** The receiver refused a file with a lifetime of 5 s. Eight seconds later its sender saw nothing, as after a delivery.

**Cause.** The only record of the failure was the message, which disappeared.

**Fix.** A disappearing message that fails sets a notice, which stays until it is dismissed and says nothing of the content.

**Tests.** `messenger.TestTheFailureOfADisappearingFileOutlastsIt` fails without the fix.

**Cost.** None.
