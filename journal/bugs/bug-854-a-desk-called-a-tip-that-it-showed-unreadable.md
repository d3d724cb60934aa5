# Bug 854: a desk showed a tip, and said that none of it could be read

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** A tip failed, and its source later posted it. The desk showed the text, and still called the tip incomplete. The source was told that the desk lacked "something that you added", although it had added nothing.

**Cause.** Only a text on a line ended the desk's wait. At the source, the first post erased what marked the text as the tip.

**Fix.** The desk stops waiting once it holds the tip's record, by whichever way that came. A stored contact is corrected when it is next saved in turn. The source knows its tip by its item.

**Test.** `messenger.TestADeskStopsMissingATipThatComesByPost`.

**Cost.** None.
