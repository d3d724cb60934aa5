# One client state machine, with two ways to send

*Later:* [client-second-pass](client-second-pass.md) replaced the home gateway, failing back and most of these timeouts.

**Problem.** Gateways now serve clients by datagram as well as over TLS, and they only ever answer: they send no reminders and no late
announcements. The old client was built around one connection. Each request had its own goroutine and timer, and the decisions were spread
over the reading goroutine, the requests and two kinds of timer callback. A second transport would have doubled that. The load generator also
has to run 2,000,000 real clients, which it cannot do with several goroutines each.

## The design

`internal/device/session/core` is a state machine with no socket, goroutine or clock. Events go in, and `Next` returns actions and then a time to wake up.
`session` gives it sockets. With a round in progress a machine takes about 720 bytes, and its decisions allocate nothing. (Parsing a received frame allocates once.)

A request is uploaded until it is accepted or the deadline passes, and then claimed. The transports differ only in what a timeout means: another
datagram, or leaving the connection. The times below are for a period of 30 s.

| situation | by datagram | over TLS |
|---|---|---|
| an upload has no answer | repeat after a third of the time left (0.25 to 1.5 s): home, home, backup, home, backup, then others too | repeat after 1.5 s, and leave after 3 s |
| no outcome at the time that Accepted named, plus up to a quarter | claim; after a round trip and a half plus 0.25 s, at the next gateway | claim; leave after 1.5 s, but not before 9 s after the deadline |
| Waiting | ask again after 3 s, then every 6 s. All outstanding rounds share that rate | the same |
| a refusal | never final | final if the onion was sent once |
| an announcement is lacking | poll, backing off from 1 s to 6 s, at one gateway after another | the same polls; leave in the fifth unannounced round |
| away from the home gateway | poll it once a round, and return when it announces | reconnect at a quiet moment of the round, with backoff |
| two datagrams in a row time out | three polls in 2 s; if none is answered, handshake | |
| datagrams are blocked | | try them again after 2 periods, doubling to 128 |

## Choices

- **Polls decide the fallback.** The plan was to handshake when datagrams to several gateways go unanswered. But a healthy gateway is silent about an upload
  until it is on two disks, so slow intake would have sent every client into a handshake just before the deadline. A poll is answered at once. The cost is
  about 6 s from the first lost upload to TLS, so a line that uploads in the last 6 s can lose the round in which its network starts to block UDP.
- **A poll comes before each repeated dial,** so that most clients come back from an outage without a handshake.
- **Every datagram has a new request ID,** although the protocol allows reuse. Only the first answer to an ID may move a timer. Otherwise one captured Waiting,
  replayed, keeps a client at a dead gateway: with that check removed, the test's reply came 30 s after the deadline and not 12 s.
- **Not every ticket is taken.** The one that comes with Accepted records the client's place. A late answer to an earlier poll would replace it with one that does not.
- **Jitter is a hash of a seed and the time.** With a generator, the order of simultaneous events changes later draws, and no test could compare two clients exactly.
- **Holds.** Claims and polls leave at random times, and could share a processor with the application's callbacks. So a line holds back everything but its first upload
  for a twentieth of a period when it composes a message or handles a reply. Without that, `TestAReplyAimedAtAnUploadKeepsClearOfIt` sees a write 2 ms into a callback.
- **Removed:** the read deadlines of a connection, the rule that made a client adopt a new home after several failures (an unused place now lapses), and the two separate
  timers for returning home and for following an edition.

## What the tests found

- **The old backoff failed its own model of a storm.** A dial's pause did not grow after a timeout, and timeouts have no jitter, so clients dialed in waves. The old test counted
  timeouts by hand and so bypassed that rule. The new one drives the real machine. 100,000 clients, 6 gateways at 500 handshakes a second, seconds until 99.9% are connected:

  | handshakes that a gateway queues | 128 | 4,096 | 20,000 |
  |---|---|---|---|
  | the old client (6b1ba5f), with its real rule put into the old test | 410 | 64 | 108 |
  | the new machine with the same rule | 410 | 64 | 108 |
  | **the pause always grows** | 133 | 75 | 109 |

  The test's limit is 167. The rule is gone, which costs 11 s with the middle queue. This is a model; [storms](storms.md) measured real gateways with the old rule.
- Just before the deadline, Refused(closed) was retried at the rate of the round trip, because a counter was reset too early. On a fake clock the test never ended.
- A gateway that refused even new tickets caused a handshake for every request. The client now stays on TLS for a while.
- In a stall of a later position, every TLS client left its gateway at the same deadline. An exact comparison of two lines showed it, by racing at that instant. They now leave over a period.

## Idle, talking and knocking

`test/observer` compares the time and size of every packet of six messengers, and of a busy and a quiet desk, on four paths: TLS; datagrams; datagrams with 20% lost
and 20% repeated each way; and datagrams blocked for 11 rounds. They are identical. As a check of the test, a talking line was made to delay its retransmissions by a second. The lossy path caught that.

## Traffic

`TestTrafficPerMonth`, one run: an idle line against real gateways on loopback, 4 rounds of 30 s, with IPv4, UDP and TCP headers and TCP's acknowledgements.

| | connecting, bytes | a round, up | down | packets | 30 days |
|---|---|---|---|---|---|
| datagrams | 6,859 | 604 | 1,051 | 4 | 145 MB, with a handshake every 3 hours |
| TLS | 5,875 | 484 | 930 | 7.5 | 122 MB |

It was 108 MB before. Both transports now get a ticket in every round, and datagrams are padded and carry the outcome twice.
In a stall of 40 periods with three rounds outstanding, a client sent 8 to 9 frames a period on either transport.

## What is left

- A gateway can find out which edition a datagram client has, by naming editions in tickets and watching for the handshake. Over TLS it still cannot.
- A hold delays the start of a handshake, but not its later messages.
- A gateway that answers Waiting for ever keeps a claim until the line gives the round up, as it did before.
- A client that is offline but has a ticket has still "sent" its onion, so that round ends as not included or expired, and not as missed.
