# Five replicas

**The problem.** A replica that restarts cannot tell whether its disk is old, so it needs a majority that runs without it ([ledger](ledger.md)). With three
replicas that is both others. One restart while another replica was down therefore stopped the whole network until the dead one returned. In three runs of random faults, that caused
24 of the 26 lost rounds that could have been avoided.

**The choice.** A position has five replicas or three, for life. Three keep their rules, their shares and their ledger's contents. The options below that lost were
reasoned about, and not built, unless a result is given.

## The ledger

**Admission** carries over. A majority commits a fresh write without the joining replica, and then one in a new term, which the joining replica enters before it hears
anything. A vote that it has forgotten cannot matter. If the vote was in an earlier term, that term is over. If it was in a later one, the candidate stood before the fresh write, so it lacks
that write, and the majority refuses it.

**A cold start** still compares all the logs. The newest starts first, and names exactly two others, so that no election succeeds without its vote. Starting from four logs
was left out: the silent replica may be running, and be counting a vote that another has forgotten. So once three of five have stopped together, all five must return.
A running minority stops when the replicas that run, are silent or were named are fewer than three.

**A new address needs all four others.** The first plan was a majority, which leaves only one replica that still accepts the old machine. One is enough for two majorities: it can lead
the old machine and any third replica, while the new machine and the other two elect a second leader. Asking all four at every admission would have undone the
point of five. So the ledger stores the last list of addresses that everyone confirmed, and a replica at an address on that list needs only a majority. The other option was to refuse
Raft traffic between replicas whose lists differ. But a candidate can collect one vote before it learns of an edition and another after, so that would also have needed a restart of etcd for each edition.

## The secret

**Shares** are still replicated XOR shares: one part for each possible majority, so ten parts, of which each replica stores six (288 bytes). Shamir's scheme would
need 48 bytes, but also a dependency, and a way to make a lost share again. The shares of three replicas are the same bytes as before.

**How many are synced before the plan is logged.** To outlast one dead replica and one lost disk from the shares alone, all five must be synced. But planning must go on with
only three replicas up. So the planner gives all five a hundredth of a period, and then settles for three. With all up, any two can be lost. With one
down, one more can. With two down, the secret also lives in the memory of the other three, and a replica that returns stores its share at once. That last case is what three replicas have with one down.

## What was run

`TestReplicaRestartsWhileAnotherIsDown` has 35 processes and 2,000 clients. One replica of each position is dead, and the other four restart in turn, with kept, empty and old disks.
On four cores all five rounds committed, and the slowest reply took 1.28 s. On six cores shared with other work they also did, in up to 2.31 s. **Its first run lost every round**, including the warm-up round before any fault.
That run had three cores, which it shared with a simulation and an audit, and the servers alone need two (15.8 CPU-seconds in each round of 8 s). Its logs were not kept, so starvation is an inference.

`TestRandomFaultsWithFiveReplicas` lets two replicas lose their disks at once. Seeds 1 to 7 passed, and the last five checked 31,439 rounds. The simulator ran 270 schedules with five
replicas and found no violation. In its tolerable schedules one replica of each position is away throughout, other machines fail in turn, and every round must commit. The simulator
models the ledger, so it tests the shares, the clock and the rounds, and not these rules.

Each rule was broken on purpose, and run once with seed 1 of `TestRandomFaultsWithFiveReplicas` unless another test is named.

| what was broken | how it showed |
|---|---|
| join a running replica without admission | etcd crashed: it was told to commit entries that it had lost |
| no new term in an admission | the same |
| a cold start ignores a silent replica | a record changed |
| the oldest log starts first | a record changed |
| a cold start accepts two disks of five | a record changed |
| the first replica names only one other | writes never resumed |
| the first replica names all the others | a replica could not rejoin, but only because no admission had stored the addresses. No record changed, so `TestTheFirstOfFiveNamesABareMajority` was added, and catches it |
| only a lone replica stops, and not two | writes never resumed |
| a running majority stops too | writes never resumed |
| a majority confirms a new address | `TestANewMachineNeedsAllFourOthers`: the new machine was admitted. The random test moves no machine |
