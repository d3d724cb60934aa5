# Watching a desk

**The problem.** A desk that is off for a day loses tips, and a monitor could only run `deaddrop status` as the desk's user.

## The health address

`deaddrop serve --health` gives one bit, the `Working` that `deaddrop status` decides, as `/healthz` and as one gauge. It needs no secret, so it has no state, warning or count, and starts ten requests a second at most.

We rejected two paths on the page's own port. They would need no flag, but every journalist's tunnel reaches that port, a probe of it is promised a plain 404, and systemd would start a stopped desk at each scrape.
The cost of a second port is that systemd does not hold it. Another user of the machine could take it while the desk is down, and answer falsely. The desk then starts without it, since that user must not be able to keep it down.

The alert has a file of its own. In `alerts.yml` it would fire at every operator, and `DeaddropNoMetrics` at every newsroom.
