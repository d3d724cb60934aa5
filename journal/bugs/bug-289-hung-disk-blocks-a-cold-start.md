# Bug 289: one replica's hung disk kept four others from starting

**Found by** an independent test with disk faults, on real processes, at commit 43d5925c.

**How it showed.** One of five replicas had a disk that took no writes. After two or all of the others had restarted, no round committed until that disk came back, and `ledger resume` was refused. With that replica switched off, the four started by themselves.

**Cause.** A cold start needs every replica that answers to be waiting. This one answered that it was running, or about to start, and could do neither.

**Fix.** While a peer waits to join, a replica probes its disk once a second. If a probe takes over 10 s, it stops giving its status, so the others count it as silent. The rules of a cold start are unchanged, because they already allow for lost answers.

**Test.** `ledger.TestFourOfFiveStartBesideAHungDisk`.

**Cost.** One small synced write a second at each replica, only while another is waiting. Such a start takes about 11 s longer than one beside a dead replica.
