# Bug 195: after a shorter retention, `status` promised a zone whose loss destroyed replies

**Found by** an independent test of the operator's tools.

**How it showed.** One edition named zones and shortened the retention. Soon `status` said that any zone could be lost. The loss of one then cost a quarter of the older replies.

**Cause.** `status` looked back through earlier editions' zones for the present retention, by the clock. But each round is kept for its own edition's retention, counted in commits.

**Fix.** `status` no longer looks back. Workers now copy whatever is in one zone into a second, and are not ready until they have. So a failure is safe unless, with it, workers of two present zones are down or not ready.
A worker that lacks the newest edition counts as not ready. Having replicas report their oldest kept round would have made the warning right, but left the copies in one zone.

**Test.** `status.TestNewlyNamedZonesProtectNothingUntilTheWorkersHaveCopied`. It replaces a test that demanded a warning for a day, which is no longer true.

**Cost.** None.
