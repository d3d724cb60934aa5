# Bug 1181: `doctor` and `operator size` promised too much

**Fixed.**

**Found by** independent testers, models, by reading.

**How it showed.**

- A worker's disk was sized as if every worker stored an equal part. With eight workers and seven shards, a holder needs 14% more, and with twelve shards a third more.
- `operator size` gave position 1 the same machines for any `--noise`, and did not say that its larger plans had never been run.
- `doctor` passed a WebSocket port that was not the one in the edition.

**Causes.** Each rule left out one input: the number of shards, the noise, and the listed port.

**Fix.** A worker's share now follows from the most shards that it can hold. Noise above the measured 300,000 counts at position 1 as it does at the others. A plan with over 30 machines in a position says that no such position has been run. `doctor` warns if a node with no proxy listens at another port than is listed. That is no failure, because a balancer may forward the port.

**Tests.** `config.TestAWorkersDiskHoldsItsShardsWhileSparesHoldNone`, which we saw fail, `sizing.TestMoreNoiseTakesMoreMachinesInEveryPosition`, `sizing.TestAPlanSaysIfItsSizeWasNeverRun` and `doctor.TestAWebSocketIsComparedWithTheEdition`.

**Cost.** `doctor` can ask for a larger disk than before.
