# Bug 67, in part: two small mistakes that stopped operators

**Found by** the independent reviews of security, of the recorded defects, of the page and hostile peers and of the messenger at commit 4cd39cd.

**`ledger replace --from` took any round.** It accepted a round 85 years ahead, and then refused the right one, because a new ledger must begin later than the one that it replaces.
It now refuses a round that is more than an hour away. If a replica already holds such a ledger, the error says to delete its subfolder ([bug 186](bug-186-advice-deletes-the-commits.md)). `commands.TestOperatorsRefuseBadInput` shows both.
A stolen replica may still be able to give such a number to a replica that rejoins. We have only read that, and the same remedy applies.

**The `docker run` line could not run the pilot's gateways.** An unprivileged user on the host's network cannot bind port 443, and Docker killed a stopping gateway after 10 s.
The commands now lower `net.ipv4.ip_unprivileged_port_start` on the host, and give `--stop-timeout 90`. `--cap-add` would not do, because Docker gives no capabilities to a user other than root.
That setting lets any user of the machine bind ports from 443 up. `docs.TestTheDockerCommandsSuitThePilotsGateways` compares the commands with the guide. They have not been run under Docker.
