# Bug 876: `status` called a working desk broken for hours after an outage

**Fixed.**

**Found by** an independent tester, a model, on real processes.

**How it showed.** A position's table servers were down during one of a desk's reads. Afterwards the desk collected tips and published answers, and `status` failed until its next read, up to four hours later.

**Cause.** The warning about reads counted as a fault. A desk reads only so that it looks like any messenger, and to learn whether its block is served.

**Fix.** At a desk that warning is no longer a fault. A failed upload still is. A source is unchanged, since its answer may really be waiting.

**Test.** `messenger.TestADeskWorksAgainBeforeItsNextRead`.

**Cost.** While only one position's table servers are down, a desk shows the warning, and its `status` succeeds. The warning still stays until the next good read.
