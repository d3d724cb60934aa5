# Bug 356: white text was sent although its inherited fill was set to none

**Found by** an independent test of conversion, with files that LibreOffice 7.4 and Chromium saved.

**How it showed.** A heading's style had white text with a navy highlight. A word whose highlight was set to *No Fill* was white on white, and was sent.

**Cause.** A text had one background, so a fill of none could not be told from no setting.

**Fix.** A cell, a paragraph, a run and a highlighter each have a fill of their own, and none uncovers the one below. LibreOffice does not draw a run's fill that an RTF style gives, so text that needs it to be read is replaced by a mark.

**Tests.** `extract.TestAFillThatIsSetToNoneIsGone`.

**Cost.** Word may show that RTF text. It was not available to check.
