# Releases, and running them

There was nothing to download: our own script built bare programs. No test had started the systemd units, and the Windows build had never run.
[docs/install.md](../docs/install.md) describes what a release now holds, and what has been run.

## The tool

| option | outcome |
|---|---|
| GoReleaser | **Chosen.** One file describes the builds, archives, packages and checksums. `go run` fetches a fixed version, so it is not in `go.mod`. Version 2.17.0 builds with our Go; 2.18.2 needs Go 1.27. |
| nFPM alone | Not tried. It makes only the packages, so reproducible tar and zip files would have been our own code. |

GoReleaser is large: compiling it took 315 CPU-seconds and downloaded 310 modules. That has two consequences.

- **CI does not run it.** `.ci/deploy` was already one of the longest jobs, at 584 CPU-seconds. It still compares two builds of the programs, and now checks that the packages list every unit.
  Any other mistake in the configuration shows only when someone builds a release.
- **A builder need not trust it.** One plain `go build` gives the same program, and `deploy/try-rebuild` checks that.

GoReleaser does not read the commit of a repository that has no remote, and for a snapshot it goes on without it. Our first run failed only because the version's template needed the hash.
So `deploy/release` names a remote. The first run of `deploy/try-rebuild` failed as well, because we made a commit between its two clones; it now makes both before it builds.

The packages have no maintainer scripts. Debian's usual ones restart a service at each upgrade, but nodes must restart one at a time. The kernel settings are
installed but not applied, because they turn off core dumps for the whole machine, and an operator's own computer has this package too.

## Under systemd

We expected the units' sandboxes to refuse something, since they had only been compared with a trace of system calls. They refused nothing that we could see: 20 nodes and a desk ran under systemd 252,
with a gateway on port 443. The first run did show a weak check of ours. `deaddrop-server status` succeeds for a degraded position, so the script went on while the killed worker
was still down. It now waits for the state `well`. A run takes two and a half minutes on four cores.

## Under Wine

[Wine 8.0 could not start the program](shipping.md). Wine 10.0, from Debian 13, can. The first run delivered a tip and its answer, and the runs found three things.

- **The default store was in `AppData\Roaming`.** On a managed computer, Windows can copy that folder to the organisation's server. A source's employer would then have the encrypted store, and
  old copies of it would outlive a wipe. The store is now in `AppData\Local`.
- **A wipe after a crash left a file behind.** The file `chat-address` was removed while it was open, which Windows refuses. Its date showed when deaddrop had last been started.
- **The messenger used TLS, and not datagrams.** That is Wine's limit. Go sets `SIO_UDP_NETRESET` on every UDP socket, Wine lacks it, and a three-line program fails in the same way.
  We built the messenger once with that call removed from Go's library, and the script then passed with datagrams. That is not the program that we release.

## Not done

Releases are not signed, because the project has nobody to hold a key. They carry our licence, but not yet the notices of the libraries in them, which a published release needs. *Later:* `deploy/notices` collects them.
The packages' maintainer address is a placeholder.

## Each trial in detail

| what | has been run | has not |
|---|---|---|
| the packages for amd64 | `deploy/try-systemd` installs them in a Debian 12 container, and starts 20 nodes and a desk from their units. It renews the certificates, delivers a tip and its answer, and delivers again after killing a worker and then the desk. | The container had no TPM and no memory controller, and could not change kernel settings. So the desk's passphrase was encrypted with a key file, and neither `MemorySwapMax` nor `60-deaddrop.conf` took effect. |
| `deploy/position` | Once, it installed the pilot of [operating.md](../docs/operating.md) in 15 Debian 12 containers, with 10 s rounds and little noise, and upgraded all three positions. A source then read a waiting answer. | Real SSH, real machines, the kernel's settings, and an upgrade between releases whose code differs. |
| `deaddrop` for Windows, amd64 | `deploy/try-wine`, under Wine 10.0: it sends a tip, receives the answer, is killed and continues. It then backs up, wipes and restores its store. | Real Windows, the page in a browser, and datagrams. No Go program can open a UDP socket under that Wine, so the messenger fell back to TLS. |
| `deaddrop` for Linux, amd64 | It is the desk in `deploy/try-wine`, and the same program as in the package. | |
| Linux, arm64 | An earlier build, under `qemu-aarch64`: `doctor`, the messenger delivering a message, and the tests of the cryptography and the protocol's vectors. | Real hardware, a node, and the packages. |
| macOS; Windows on arm64; `deaddrop-server` for Windows | | **These are compiled, and have never been run.** |
| reproducibility | `deploy/try-rebuild` gets the same 16 files from two clones that differ in folder, time zone, umask and build cache. | Two different machines, or a builder that is not Linux on amd64. |
