# Bug 95: `wipe --store ""` destroyed the default store

**Found by** a tester of the clients, on the real programs.


**How it showed.** A script ran `deaddrop wipe --yes --store "$SPARE"` with the variable unset, and the user's real store was wiped. In the same way, `knock --tip ""` spent a knock and sent no tip.

**Cause.** An empty value counted as an absent flag.

**Fix.** An empty `--store`, `DEADDROP_STORE` or `--tip` is refused, as an empty `--socks5` already was.

**Test.** `commands.TestScripts/store`.

**Cost.** A script that sets `DEADDROP_STORE` to nothing in order to get the default must unset it.
