# Bug 293: a lossy WebP lost contrast

**Found by** an independent test of converted files.

**How it showed.** White became 236 of 255.

**Cause.** A lossy WebP has the levels of video, from 16 to 235, and Go's package `image` takes them for the full range.

**Fix.** The levels are converted after decoding.

**Tests.** `extract.TestALossyWebPKeepsItsContrast`.

**Cost.** None is known.
