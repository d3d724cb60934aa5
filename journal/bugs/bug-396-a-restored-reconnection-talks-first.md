# Bug 396: A restored reconnection talked before its tip, and every journalist could read it

**Found by** An independent test of the clients. It is a remainder of bug 388.

**How it showed.** A restricted source was restored from the middle of its reconnecting tip. It met the desk while the tip was held, so the desk never learnt which conversation it continued.

**Cause.** Only a tip that had ended kept the source from its mailbox. If the source had read a row, a restore also erased the count of its pieces.

**Fix.** A reconnection sends nothing else until enough pieces are posted, or a row confirms the tip. That is remembered after the meeting.

**Tests.** `messenger.TestARestoredReconnectionSendsNothingBeforeItsTip`.

**Cost.** None.
