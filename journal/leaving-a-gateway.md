# When a client leaves a gateway, and where it goes

*Later:* [client-second-pass](client-second-pass.md) replaced the home gateway, failing back and most of these timeouts.

Two needs pull against each other. The clients of one paused gateway must have their reply within 15 s of a 30 s
round's deadline, so the first move must be quick. But when everyone loses their connection at once, or a round is
merely slow, quick moves are a flood of TLS handshakes, which cost a gateway about 1 ms each (earlier measurements).

## The rules (`internal/courier`), for a 30 s period

| what happens | the client |
|---|---|
| nothing heard 9 s after the deadline, or 6 s after the last waiting frame | leaves |
| an upload has no answer in 3 s (then 6, 12) | leaves, but only if the deadline has not passed |
| waiting: slow, or stalled | stays |
| waiting: cut off; refused: closed; a bad frame or signature; over 512 frames a period | leaves |
| a handshake takes 3 s (doubling after each timeout, to a minute) | gives up on it |
| before each new attempt | pauses 0.25 to 1 s, doubling to at most 15 s, until some gateway is of use |

The next gateway is drawn evenly from those that are not among the last nine to fail and share no host with them.
If there are none, the host that has just failed comes last.
Up to eight more are tried at once before the pause starts to double (fault-injection.md says why).
One paused gateway costs 9 s plus the pause. Drawing a second paused one makes that at most 15 s; a third misses the
target. The tests check the first two under a fake clock, where a handshake takes no time.

*Later:* a client also goes back to its first gateway once that has recovered ([bugs.md](bugs.md)), at a fixed moment
([privacy-review.md](privacy-review.md)) and not soon after a timeout ([storms.md](storms.md)).

## Options not taken

- **Leave whenever an upload is unanswered.** After the deadline no other gateway can take the onion, and uploads in
  the last second of a slow round are just the ones that go unanswered. They would all reconnect for nothing.
- **Leave when an announcement is missing.** If position 2 is down, it is missing for everyone at the same moment.
  Only a connection that has brought nothing at all is left, after a period.
- **Dial a second gateway while the first handshake is pending.** It hides a paused gateway best, but doubles the
  handshakes and the open files in a storm. Not tried.

## A storm, in a model

This came first. hostile-clients.md has real storms, and the gateway's queue that followed from them.

`TestAStormConverges` plays the real retry rules against a model, not against real gateways: 100,000 clients lose
their connections at once, and 6 gateways each finish 500 handshakes a second, abandoned ones included. With no waste
that takes 33 s. One run:

| handshakes that a gateway queues | half connected | 99.9% |
|---|---|---|
| 128 | 35 s | 129 s |
| 4,096 | 30 s | 72 s |
| 20,000 | 88 s | 105 s |

It converges, but at that rate a full storm costs some clients two to four rounds. A short queue drops attempts, which
then wait out their timeout; a long one spends the gateway on handshakes that were abandoned.
