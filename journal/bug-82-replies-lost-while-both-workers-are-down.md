# Bug 82: replies expire while both of their workers are down

**Found by** a tester of the core on real processes, and separately by the independent audit of the promises in the simulator, at commit fa9b3e6.

**This bug is open.**

**How it shows.** A round commits while some clients lack their outcome. The two workers that store their replies are then down for 24 later commits, which is 12 minutes, and come back with their disks intact.
The clients never stop asking, and are told *expired*. With 300 audit lines that was 71 and 85 accepted onions in two runs, and none when the outage lasted 15 periods. The messenger sends the message again, but a program that uses `client` directly loses it.

**Cause.** Replies lapse by later commits with onions ([bug 1](bug-01-replies-lost-to-a-stall.md), [bug 69](bug-69-replies-lost-while-gateways-are-down.md)), whether or not anyone could fetch them meanwhile. A line also gives up by itself after 25 later rounds that took its onions.

**Test.** `sim.TestBugAReplyOutlastsAnOutageOfBothItsWorkers` is expected to fail.
