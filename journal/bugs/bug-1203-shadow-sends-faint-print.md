# Bug 1203: a shadow on the sheet let faint print through without a refusal

**Fixed** for faint print on the paper or on white tape.

**Found by** an independent tester, a model.

**How it showed.** A page was photographed with the phone's own shadow on it. It went as a JPEG, in which Tesseract read a name of 30 levels. Without the shadow it was refused. The last release sent the same JPEG.

**Cause.** A shadow's edge has gradual shades, as a photograph does, and a page with a photograph skipped the refusal of [bug 940](bug-940-print-under-correction-tape.md).

**Fix.** A few noticeable letters on the paper now cause the refusal in every form. The paper is judged as under even light, so that this holds inside the shadow too. Eight pages with real photographs on them were still sent.

**Test.** `TestAShadowDoesNotLetFaintPrintThrough` in `extract`.

**What is left.** With a shadow or a photograph, a JPEG still keeps the back of the sheet, and faint print under a coloured or grey marker, as in the last release.

**Verdict.** An independent tester, a model, ran the three drawn photographs with a shadow again, and all were refused. No real photograph was tried.
