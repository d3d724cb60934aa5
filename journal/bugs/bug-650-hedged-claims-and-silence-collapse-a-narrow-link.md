# Bug 650: links that could carry every upload collapsed

**Fixed** for loads up to twice what the links carry, if the gateway's machine shows its queue. Deeper shortages and tunnels are [bug 311](bug-311-narrow-links-collapse-position-1.md).

**Found by** `workloads/scale/overload-links.toml`, without typed paces.

**How it showed.** At 1.25 times what the links carry, the second round aborted, and under a fifth of the clients got into the next four. At twice, the ledger stalled until the run ended, and 4,158 accepted onions had no outcome by then.

**Cause.** Hedged claims filled the incoming link, which a gateway cannot see. The intake logs fell behind, uploads got no Answer, and their clients repeated them and dialled.

**Fix.** A gateway judges its link by the first Answers, and reports congestion before the hedged claims begin. In a jam it refuses uploads at once. [narrow-links](../narrow-links.md) has the trace, the figures and the tests.

**Cost.** Links that are about nine tenths used give up the second copies of outcomes. In a jam, *busy* may refuse a client that the share lets in.
