# Bug 425: A proxy in the environment was ignored in silence

**Found by** an independent trial of the commands, at commit 6c501405.

**How it showed.** A source had set `ALL_PROXY` and `HTTPS_PROXY` to Tor's SOCKS port. The messenger connected directly, by datagrams, and said nothing.

**Cause.** Only `--socks5` and `DEADDROP_SOCKS5` were read.

**Fix.** Without `--socks5` or `--direct`, `chat` and `serve` read `ALL_PROXY`, `HTTPS_PROXY`, `HTTP_PROXY`, `SOCKS_PROXY` and `SOCKS5_PROXY`, in upper or lower case. They are the only commands that connect to the network. One SOCKS5 proxy is used exactly as if `--socks5` had named it, so rounds, boards, editions, the table and name lookups all go through it, and the store requires a proxy from then on. With any other kind of proxy, a proxy with a login, or two different ones, they refuse to start. `NO_PROXY` makes no exception, because one direct connection is enough to expose the user.

We do not tunnel through an HTTP proxy, because it cannot keep one person's lines apart. The Go packages still take their route from their caller, as `net.Dial` does. `client.DialFromEnvironment` gives a program the same rule, and `examples/greet` uses it.

**Tests.** `socks.TestAProxyInTheEnvironmentIsUsedOrRefused`, and the script `proxy.txt` in `test/commands`.

**Cost.** Someone who has an HTTP proxy set for other programs must unset it to start deaddrop.
