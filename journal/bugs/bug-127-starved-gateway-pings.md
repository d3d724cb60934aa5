# Bug 127: a starved gateway went on pinging the workers

**Found by** a developer, who compared the code with the design document.

**How it showed.** Only in a test. The document says that a starved gateway pings nobody, but it pinged a worker four times in each period, and all of them whenever that failed.

**Cause.** The watch that [bug 109](bug-109-status-misses-a-gateways-trouble.md) added ignored its failures during an overload, but still made the calls.

**Fix.** It makes none while the gateway is starved.

**Test.** `relay.TestAStarvedGatewayPingsNoWorker`.

**Cost.** A gateway that is starved from its start is not ready until that ends, since it has heard no worker.
