# Bug 431: A line that lost every round was called connected

**Found by** an independent trial of the commands, at commit 6c501405, together with [bug 426](bug-426-a-proxy-forgets-idle-streams.md).

**How it showed.** A messenger missed every round for minutes, while its state was `connected` and it had no warning.

**Cause.** The state said only whether a gateway was in reach. The same happened while position 2 or 3 was down, and to a client that an overload kept out.

**Fix.** The state is now `left out` once three rounds in a row were aborted, missed or did not include the line's onion, and until a round carries one again. Rounds that pass while the line is offline or the network is stalled do not count, because the state already explains those. The network knows these outcomes anyway, so the state shows nothing about who talks. `deaddrop status` fails in that state.

**Tests.** `client.TestALineThatKeepsLosingRoundsIsNotCalledConnected`.

**Cost.** Scripts and programs can see a new value of `state`.
