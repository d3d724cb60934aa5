# Bug 358: a PDF's drawn check boxes and pale strikes vanished

**Found by** an independent test of conversion, with files that LibreOffice 7.4 and Chromium saved.

**How it showed.** An unticked "I took a gift" on a printed web form was sent as a statement. An amount that was struck out in silver was sent as if it stood.

**Cause.** Only annotations counted as form fields. A line needed four times the contrast that text does.

**Fix.** A small square or round path on a line of text becomes ☐ if it is empty. One with something in it becomes ☒ if the page has an empty one of its size, and otherwise a mark. A line needs half the contrast of its text.

**Tests.** `extract.TestWhatAPDFDrawsBesideItsTextIsRead`.

**Cost.** A small square icon, or a plain ring, can be taken for a form field.

**What failed first.** A radio button's dot was taken for a bullet, when only the middle of the button was looked at.

**What the fix broke.** A magnifying glass became ☐, and a clock became a mark or ☒. An empty outline with ink beyond one corner is now an icon, and so is a round one that holds anything but a dot.
