# Bug 444: *Send the tip* needed a second press after the last keystroke

**Found by** an independent test of the web page in Chromium.

**How it showed.** A press within about 0.4 s of typing was answered with "Look at what this tip costs first".

**Cause.** The page sent only the very text whose cost was on show, and it prices a text only at each save.

**Fix.** The press prices the text at once. The tip is sent if it takes no more knocks, and loses no other hidden characters, than the page had shown. Otherwise the user is still asked to look.

**Tests.** `web.TestATipIsSentAtTheFirstPressUnlessItCostsMoreThanWasShown`.

**Cost.** None.
