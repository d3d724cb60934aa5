# Fuzzing

Clients, the other two positions and damaged disks all hand us bytes, and a panic in a server ends a round for everyone.
`.ci/fuzz` finds every target and runs it. Each checks a property as well as the absence of a panic: the same bytes on
re-encoding where the format is canonical, a stable second encoding for JSON and TOML, or a promise of its package.

## Choices

- **Fixed keys** (`networktest`). Seeds are made in one process and tried in another, so under random keys no seed would
  verify. A fuzzer cannot forge a signature or a checksum either, so those targets also put a right one on what they decode.
- **Real loops on a fake clock.** The gateway, courier and worker run under `testing/synctest` with their peers scripted in
  memory. A goroutine that is left behind fails the input.
- **CI counts inputs, not seconds.** Twice in 69 timed runs, Go's fuzzer reported its own time running out as "context deadline
  exceeded", with no failing input. At 2,000 inputs a target the whole takes 55 s on two cores, with a warm build cache.

## Findings

1. **`ledger/FuzzFolder`, after 21 s.** A folder named `from-00` passed for ledger 0. A replica with only such a stray folder
   would have told its peers that it held a valid, empty log. Names must now be canonical, and the input is a seed.
2. **By hand; ten minutes of `network/FuzzDescription` did not find it.** The TOML parser has no limit on nesting, and a
   description is parsed before its signatures are checked. 10 KB of `a.a.a…` allocated 993 MB, and 4 MB of `[` overflowed the
   stack. `DecodeTOML` then bounded size and nesting first. That was not enough: see [configuration-parser](configuration-parser.md).

## Ten minutes each

`JOBS=64 .ci/fuzz 10m`: one worker a target, all at once, under `nice`, on 32 cores that other work kept at a load of 70 to 110.
`FuzzFolder`, `FuzzDescription` and `FuzzFiles` ran again after the fixes, and their rows are those runs. 33 targets,
82 million inputs, no crash. `lab/workload/FuzzFile` ran its full time and then ended with the fuzzer's false report above.

| target | reads | inputs |
|---|---|---:|
| `clerk/FuzzPulse` | a replica's word on the time | 1,279,616 |
| `client/FuzzStore` | a line's stored state | 635,037 |
| `config/FuzzFiles` | a node's file, certificate and keys | 215,939 |
| `courier/FuzzGatewayStream` | all that a gateway sends a client, with pauses | 587,221 |
| `frame/FuzzWhatParsesEncodesTheSame` | frames | 8,155,617 |
| `gateway/FuzzClientStream` | all that a client sends a running gateway, with pauses | 101,213 |
| `intake/FuzzLog` | intake files, and batches at any offset | 226,550 |
| `intake/FuzzLookup` | reply tables and lookups | 3,245,030 |
| `lab/check/FuzzRecordFile` | the checker's record files | 581,979 |
| `lab/workload/FuzzFile` | workload files | 5,726,692 |
| `ledger/FuzzFolder` | folder names, and etcd's log | 323,623 |
| `ledger/FuzzRejoinMessages` | requests and answers between restarting replicas | 625,183 |
| `link/FuzzRequest` | HTTP requests | 2,693,728 |
| `link/FuzzResponse` | HTTP responses | 1,284,253 |
| `mix/FuzzBackCell` | back cells | 5,248,944 |
| `mix/FuzzCell` | cells | 4,865,000 |
| `mix/FuzzInputShard` | input shards | 402,842 |
| `mix/FuzzReplyShard` | reply shards | 5,211,985 |
| `network/FuzzAnnouncement` | announcements, as they are and signed anew | 921,403 |
| `network/FuzzCertificate` | certificates | 3,748,030 |
| `network/FuzzDescription` | descriptions, as they are and signed anew | 1,869,852 |
| `network/FuzzID` | nodes' names | 3,400,291 |
| `onion/FuzzLayer` | layers, against `crypto/hpke` | 2,804,055 |
| `onion/FuzzReply` | replies and bodies | 9,829,279 |
| `onion/FuzzRoundKey` | round keys, against a ladder on big integers | 171,094 |
| `record/FuzzRecord` | every kind of record | 4,523,594 |
| `relay/FuzzAnswers` | outcome records and lookups' answers | 1,732,935 |
| `replica/FuzzOffer` | another position's offer | 1,515,982 |
| `replica/FuzzRoutes` | any caller, path and body at a replica | 883,255 |
| `replica/FuzzShare` | shares of a secret | 1,444,755 |
| `talk/FuzzInvitation` | invitations | 4,101,490 |
| `talk/FuzzPayloads` | a stored conversation, and a partner's payloads | 3,736,887 |
| `worker/FuzzRoutes` | any caller, path and body at a running worker, and its neighbours' pieces | 143,537 |

## Not covered

- TLS, and etcd's own traffic and store: other projects' parsers, the latter open only to a position's own replicas.
- What a record from a node's own replicas means. Its syntax is fuzzed, but a worker believes, say, that an intake record has
  as many shards as the keys record. The same goes for a holder's answer to a seal.
- Workload files skip the bound on nesting, and the messages between the lab's own processes have no target.
- The running gateway, courier and worker manage a few hundred to a thousand inputs a second, so their ten minutes are shallow.

At ec8f6ec the three targets for the faster cryptography, and the fifteen whose code had changed most, ran ten minutes each with no finding.

*Later:* `talk/FuzzInvitation` went with the first conversation code (8e65766), and more targets came. The table is that one run's;
`.ci/fuzz` finds today's.
