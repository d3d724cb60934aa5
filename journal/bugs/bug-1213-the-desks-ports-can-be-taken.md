# Bug 1213: another user of the computer could take the desk's ports

**Open in part.**

**Found by** the project's own review, and admitted in [changing-the-key.md](../changing-the-key.md#the-desks-port) and [watching-a-desk.md](../watching-a-desk.md).

**How it showed.** While a journalist's tunnel was down, or a desk without systemd, another user could listen at the port. The next reload gave them the journalist's lasting address. They could also answer a monitor at a stopped desk's health port.

**Cause.** A browser cannot authenticate a server at a plain loopback address, and systemd held only the first port.

**Fix.** The guide now has a journalist run `deaddrop journalist open`. It gives the browser an address that is new at each start, as `chat` does, and passes each request to the desk over TLS 1.3. The desk's key for that journalist is derived from the hash of their token, which the desk already stores. So the address that they already have pins the key, and no address, tunnel or store changes. The desk tells TLS from plain HTTP by a connection's first byte.

`deaddrop-desk.socket` now holds the health port too.

| option, only reasoned about | why not |
|---|---|
| A challenge and response, and then plain HTTP on the same connection | The other user can keep that connection, let the desk or the tunnel start, and pass the challenge on. |
| One key for the desk, in a longer address | Every journalist would need a new address. |
| A local HTML file that checks the desk, and then redirects | The next reload goes to the port unchecked. |
| Refuse a lasting token over plain HTTP | The browser has sent it by then, and its thief can use TLS too. It would also break every script that uses the `url` of `journalist add`. |

**What stays open.** The lasting address still works in a browser, and a journalist who pastes it there is as exposed as before. Ending that needs a credential that is no URL, and so new addresses and a break in the documented commands. `commands.TestBugNobodyCanTakeThePortOfADeskThatWasStartedByHand` stays for that. The health port is still free without systemd, or once the socket unit is stopped.

**Tests.** `commands.TestWhoeverTakesTheDesksPortGetsNothingFromJournalistOpen` and `TestNobodyCanTakeTheHealthPortWhileTheDeskIsDown` use real processes. The second plays systemd's part; the changed unit has not been run under systemd. `web.TestARelayGivesTheTokenToNobodyButTheDesk` puts a plain server, and a colleague with a key of their own, at the port. `TestARelayAdmitsOnlyItsOwnAddress` and `TestAJournalistWorksThroughARelay` check the relay's own port, and the page in Chromium.

**Cost.** A journalist needs the program. Whoever has the desk's store and its passphrase can pose as the desk to the relay. A monitor's request now starts a desk that was stopped without its socket unit, and waits while the desk is down.

**Verdict.** An independent tester, a model, did not try `journalist open`. The journalists in the tests of [bug 1210](bug-1210-tabs-swap-and-revive-drafts.md) used their lasting addresses, which still work.
