# Bug 291: text that its place on the page hid was sent

**Found by** a review of the converter.

**How it showed.** Text was sent if it lay on a black picture, if an indent pushed it off the paper, if its lines were one point high, or if only a sliver of its row or column showed.

**Cause.** The readers looked only at the colours and the size of the text itself.

**Fix.** Each of those leaves a mark. A PNG, JPEG or WebP behind text is decoded, and counts as its average colour, or as black if a large patch of it is.

**Tests.** `extract.TestTextOnAPictureOfItsOwnColourIsLeftOut` and `extract.TestAParagraphThatIsCrushedOrOffThePaperIsLeftOut` and `extract.TestASliverOfACellIsLeftOut`.

**Cost.** Stationery with a large black patch hides all the black text on it.
