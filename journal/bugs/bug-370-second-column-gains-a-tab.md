# Bug 370: a PDF's second column gained a leading tab

**Open.** A second column keeps its tab. A narrow sidebar on the left, under such a header, is sent beside the body as a table's cell would be. Their positions are those of a real table, where dropping the tab would put a cell under the wrong heading.

**Found by** an independent test of conversion, with files that LibreOffice 7.4 and Chromium saved.

**How it showed.** Under a header such as "Gazette … Page 3", each line of a second column or a sidebar began with a tab.

**Cause.** The header's two parts were taken for the headings of a table.

**A failed attempt.** The table was ended at three or more lines of prose that began under none of its headings, and ran up to the margin at which the header ended. A real table whose last heading is aligned to the right looks the same, and its cells moved to the first column ([bug 387](bug-387-guesses-in-conversion.md)). That is worse than a stray tab, and was undone.

**Tests.** `extract.TestBugAPagesHeaderMakesNoTableOfItsColumns`. `extract.TestBugAllThatAPDFPaintsLateReturnsToItsPlace` has the sidebar.
