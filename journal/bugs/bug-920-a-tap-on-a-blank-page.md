# Bug 920: the tap that uncovered a blank page sent the tip

**Fixed.**

**Found by** an independent tester, a model, in Chromium with an emulated touch screen. Headless Chromium keeps the focus, so the script dispatched its loss.

**How it showed.** Since [bug 916](bug-916-the-site-misjudged-phones.md), the site turns blank when it loses the focus, as on a split screen. A source tapped it to bring it back, the tap landed where *Send* was, and the unfinished tip left.

**Cause.** The start of a tap uncovers the page, so its click found the button. `press.js` knew only of parts that appear by the attributes `open` and `hidden`.

**Fix.** The page tells `press.js` which parts it has uncovered.

**Test.** `site.TestTheTapThatUncoversThePagePressesNothing`.

**Cost.** A source's screens take no click for half a second after a return to the tab.
