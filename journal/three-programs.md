# Three programs, and a test for the import rules

**The problem.** One program held the messenger, the servers and the lab. A source who installed it got 52 third-party modules, among them
etcd and gRPC, and also our load generator and TLS interceptor. A test kept etcd out of the public *packages*, but none looked at the *program*.

**The choice.** `deaddrop` is for sources and desks, and links 10 modules. `deaddrop-server` is for operators. `deaddrop-lab` is never
released. `docs/imports_test.go` pins the 10 modules for Linux, macOS and Windows, and holds a table of what each folder may import.

The options below were reasoned about, not built.

| question | chosen | rejected |
|---|---|---|
| How does the lab start servers? | It embeds the server's commands, hidden, and starts copies of itself. `go run ./cmd/deaddrop-lab dev` needs nothing else, and a fleet copies one file. | Building `deaddrop-server` at run time needs Go and the source on every host. Looking for it on the path could measure another version. |
| Where do the commands live? | In importable packages (`appcmd`, `servercmd`, `labcmd`). The script tests run all three programs from one test binary, so the race detector still covers the nodes. | In `main` packages, which neither the lab nor the tests can import. |
| Should certificates and revocations leave `netconf` for a `pki` package? | No. | Whether a certificate is valid depends on the configuration's roots and on which nodes its editions list, and the root key signs configurations. The split would need callbacks in both directions. |

**One exception.** `protocol/netconf` imports `os`, for `Load` and `ReadFile`. The test of the protocol's vectors calls `Load`, and that
test had to stay as it was while everything around it moved. For the same reason the Go type of a network configuration is still `Description`.
