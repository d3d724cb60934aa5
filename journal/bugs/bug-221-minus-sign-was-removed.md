# Bug 221: a PDF's minus signs were removed

**Found by** an independent test of converted files.

**How it showed.** `-500.00` was sent as `500.00` if the font mapped its hyphen to U+00AD.

**Cause.** Soft hyphens are stripped as invisible characters, even this one, which was drawn.

**Fix.** A soft hyphen that has an outline becomes a hyphen.

**Tests.** `extract.TestAPDFKeepsItsMeaning`.

**Cost.** None is known.
