# Bug 297: a coloured cover made white text on other pages count as visible

**Found by** a second independent test of converted files.

**How it showed.** An ODT's white text on white pages was sent, and with a black cover its black text was marked. The fix for bug 219 caused this.

**Cause.** The first coloured page layout was taken for the whole document.

**Fix.** `odf_page.go` follows the page style that each paragraph or table chooses.

**Tests.** `extract.TestEachPageStyleHasItsOwnColour`.

**Cost.** If pages differ in colour, white text on a coloured one is marked.
