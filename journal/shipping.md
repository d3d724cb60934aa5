# Shipping

[releases.md](releases.md) has the later release tool, and the first runs under systemd and Wine. Most of these choices were reasoned, not measured.

**One program, less on Windows.** We assumed that the client built everywhere. macOS did; Windows did not, because
the program holds the test bed, which pauses processes with signals. A second, client-only program would be smaller than
the present 25 MB, but is a second set of commands to keep alike. Porting the test bed is pointless where no server
runs. So `dev`, `bench` and `fleet` are built on Unix only, and CI compiles for Windows. Wine 8.0 could not start
the result: Go 1.26 needs `bcryptprimitives.dll`.

**The same bytes.** Go's own version stamp would differ between a clone, an archive and a Docker context. The release script
turns it off and passes the version in. The check builds twice, from copies in different folders and with empty caches, since
a shared cache would only compare a build with itself. It took 55 s on four cores with the other systems' packages
cached, and runs beside the static checks, never beside a test.

**Three usual systemd settings are left out.** `StateDirectory` makes a missing data folder anew, which hides a disk that
was not mounted. `ProcSubset=pid` hides `net.core.somaxconn`, and Go then falls back to a queue of 128 connections.
`DynamicUser` cannot own the key files, and `LoadCredential`, its remedy, copies them once, so a renewed certificate would
need a restart. Each node has its own user instead: a gateway is the most exposed process, and shares machines with workers.

**A StatefulSet for each node.** One set for a role is the usual form, but its pods share their Secrets, so any machine would
hold the keys of the whole role, and a stolen one could not be shut out alone. Mounting one key with `subPath` hides the
others only from the container, and stops updates.

**`doctor` asks real peers.** It makes the node's own mutual TLS call, since an open port says nothing of a wrong node or a
refused certificate. It compares its clock with the replicas', which rounds follow, and not with a time server; it reports the
least offset that an answer proves, so a slow link raises no alarm. Its limits (250 ms to warn, 2 s to fail) are guesses.
