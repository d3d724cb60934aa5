# Bug 898: A line whose store hung stayed *connected*

**Fixed.**

**Found by** an independent tester, a model, at 358ee502.

**How it showed.** One `Save` took ten periods. The line lost eleven rounds in a row, and its state never became *left out*. A reader whose storage hung had no warning either.

**Cause.** Only a round's own end counted a loss. None ends while the line waits for its store, and the rounds that had passed meanwhile were not counted afterwards.

**Fix.** `Status` adds the periods for which a write has been under way, and the line counts the rounds that it finds it has missed, also after a pause of its process. A reader reports a write that has lasted a period as trouble with its storage.

**Tests.** `client.TestALineWhoseStoreHangsIsLeftOut` and `reader.TestAStorageThatHangsIsReported`. Both failed before.

**Cost.** None.

An independent tester, a model, then tried the hanging store again, and the line became *left out*.
