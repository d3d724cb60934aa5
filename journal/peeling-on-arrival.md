# Peeling a shard while it arrives

**The problem.** At positions 2 and 3, a worker peels its input shard while it is still receiving it (`worker/arrival.go`). That takes about 80 lines
and a callback in the RPC client, and it had no measured gain. It was [only ever measured on loopback](one-machine.md), where a transfer takes almost no time.
The choice was to show a gain or delete it.

**The measurement.** Two binaries were built from the same commit. In one, the line that sets `Arriving` was removed, so that peeling began when the transfer
ended. They ran alternately, three times each, on four cores of a shared machine, as `bench --direct` with this workload:

```toml
clients = 100_000
rounds = 3
period = "10s"
noise = 5_000
[links]
delay = "20ms"
mbit_s = 400
```

| | Median latency that each run reported, in seconds |
|---|---|
| Peel while the shard arrives | 1.82, 1.84, 1.84 |
| Peel after it has arrived | 2.22, 2.20, 2.19 |

**The decision.** It stays. It saves about 0.37 s, or a sixth of the latency, and the runs of each kind differ by 0.03 s at most. At each hop the cost becomes
roughly the longer of the transfer and the peeling, in place of their sum. This was not measured at full size, or at other link speeds.

`TestAnArrivalIsPeeledBeforeItIsComplete` now checks that onions are peeled before the transfer ends, and that the result is the answer that finished first.
