# Bug 294: a sound JPEG was called damaged

**Found by** an independent test of converted files.

**How it showed.** A progressive JPEG with restart markers and subsampled colour was refused as damaged.

**Cause.** Go's decoder counts the restart intervals of such a file wrongly.

**Fix.** The error now says that deaddrop cannot read this kind, and advises saving it as PNG.

**Tests.** `extract.TestAProgressiveJPEGWithRestartsIsNotCalledDamaged`.

**Cost.** The file is still refused, since reading it would take another decoder.
