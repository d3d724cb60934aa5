# Bug 839: Under torsocks, deaddrop connected directly

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** `torsocks deaddrop cover` said *connected*, from the user's own address, and the proxy saw no connection. `chat` and `serve` chose their route in the same way.

**Cause.** torsocks, tsocks, proxychains and socksify replace the C library's calls. Go makes its own.

**Fix.** The function that reads proxies from the environment returns an error if `LD_PRELOAD` or `DYLD_INSERT_LIBRARIES` loads one of them. So the programs do not start unless they are given `--socks5`, or `--direct` where they have it.

**Test.** `socks.TestAProxyInTheEnvironmentIsUsedOrRefused`.

**Cost.** Such users must change their command. A wrapper under another name, or in `/etc/ld.so.preload`, is not noticed.

An independent tester, a model, then tried `cover`, `chat` and `serve` under torsocks, and `cover` in its shell. Each refused to start.
