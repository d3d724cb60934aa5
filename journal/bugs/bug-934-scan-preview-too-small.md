# Bug 934: the preview of a scan was too small to check for a name

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** In a window of 1,280 by 800 pixels it was 283 pixels wide.

**Cause.** Every picture was fitted into half of the window's height.

**Fix.** At the sizes *large* and *page*, the dialog widens to 68 rem and the picture takes its width.

**Tests.** `web.TestThePageChoosesBlackAndWhiteForAScan`.

**Cost.** The dialog has to be scrolled to reach its button.

An independent tester, a model, then tried only reading the change, and found no fault. It did not open the page in a browser.
