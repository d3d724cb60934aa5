# Simulating datagram clients

**The problem.** The test bed held a TLS connection for every client. It could not exercise the datagram transport or admission, and
2,000,000 clients fitted on one machine only with `--direct`, which leaves out the gateways. On one machine the load generator also competes with
the servers for processors at the very moment at which their latency is timed, so it has to be cheap without ceasing to be a real client.

## The design (45a5d70)

Each simulated client is one `core.Machine`, the state machine of the real client, with a ticket from a real handshake. Thousands share an event
loop and a socket ([loop.go](../internal/lab/load/loop.go)). The alternatives below were weighed on paper, and not built.

- **A `Session` for each client, over an in-memory socket,** would have needed the least new code, but also goroutines and timers for each of 1,800,000 clients.
- **A simplified client** would not have found the defect below.
- **Sockets in Go's network poller.** On loopback the sender pays for waking the reader, so the generator's wake-ups would count as the gateways' CPU
  time. The sockets are polled every 5 ms instead, and latency is taken from the kernel's timestamps.
- **A proxy for loss and delay** would double the system calls. The generator applies them itself, which also works in `fleet`.
- **Handshakes without ML-KEM** would save about a fifth of the client's side, by a profile. That needed a switch in the package that restricts
  all of our TLS, only for a test, so the handshakes are the real ones. Both ends together took about 1.7 ms of CPU time each, and `bench` allows 3 ms.

An outcome is only copied when it arrives, and is decrypted after the burst, or before anything else happens to its client. Over 240,000 outcome
datagrams, reading and copying took 2.0 µs each, and the deferred work 1.5 µs. So deferring takes about two fifths of the work out of the timed
window. That is less than expected, because the system call costs more than the cryptography.

The real client drops a repeated outcome without decrypting it. The generator keeps the keys and decrypts every copy, since the checker must see that they are the same.

## What the checker demands now

A second outcome on the wire used to be a violation, and is now part of the protocol. In its place the record has a separate event for an outcome
that reaches the application. It is a violation if that happens twice, if it never happens although the client library received an outcome, if any
two copies differ, or if one comes from a gateway that was not asked. A refusal by datagram no longer proves that an onion is in no round. A
round that takes more onions than the capacity is a new violation.

An upload counts as on time from when it was handed to its client. Counting from the first datagram would have hidden a client that fails to send.

## Runs

These were single runs, with all servers and the generator on four cores, 10% of the clients on TLS, and no violation.

| run | result |
|---|---|
| 100,000 clients, 15 s rounds | all got in; 99.9% of replies in 1.32 s by datagram and 1.37 s on TLS. The generator held 1.4 GB |
| 40,000 clients, 12 s rounds, 100 ms round trips | 99.9% of replies in 0.67 s |
| the same with 1% each of loss, duplicates and reordering | all got in; 0.83 s |
| the same with three quarters in the last 2 s | all that were on time got in; 0.84 s |
| the same with every address changed 4 s before the deadline | all got in; 2.14 s, since those that had already uploaded must claim their replies |
| 10,000 clients, 15 s rounds, a flood of five times the capacity, a gateway killed and restarted | no round exceeded the capacity. 96.9% of established clients were in the worst round, and 100% after the fix below |

## What failed

**A TLS client stayed at its backup gateway after its home had restarted.** The flood run left out 306 established clients, in the round in which
the killed gateway came back. Each had failed to reach home earlier in that round, so it took the backup's *full* to mean that the backup
did not yet know that home was down, and asked there again until the deadline. Without a flood the backup has spare places, and so it takes a flood, a
restart and a TLS client together to show this. Now the client returns home once the backup has had time to find out (b026dfe). The regression test failed
before the fix with "it stayed at the backup until the deadline". The same workload was then run again unchanged.

**A wrong guess.** A short hostile run showed 7 onions that were never sent. The guess was that late TLS clients lacked the round's keys, because gateways
no longer push announcements and the generator asked only when an upload was due. Asking a quarter of a period earlier changed nothing. The record showed that
they were late clients that churn had disconnected or replaced just before their upload was due, which is correct. The earlier request stayed, since it spares an upload near the deadline a round trip.

**Two long tests failed when the default became one gateway for each machine.** They restart or replace gateways on a schedule, and with a threshold, that were written for two, and they now
had three. A workload can now name its fewest gateways, so those tests have their old network again, and their limits are unchanged.

**The first short flood workload was wrong.** It moved clients to the other transport in the round after the flood, and 49 of them were refused. A
simulated client that changes transport starts as a newcomer, and the flood still held the free places, so admission was right. The change now comes before the flood.

## What the long tests of operators' changes then showed

With 2,000 mixed clients, two gateways and 5 s rounds, these tests demand a reply for every client in every round. No promise was broken, but three failed, and
were then fixed, as [admission](admission.md#changes-to-the-network) describes. The causes come from reading the code beside the counts.

- **`TestChangeStolen` and `TestChangeReplica`** (18,426 of 20,000 replies, and 16,474 of 18,000). Revoking any node of position 1, even a worker, makes every ticket
  count as stolen. The handshakes are spread over two periods however small the network is, so about 1,300 onions were never sent. The clients then came back as
  newcomers while their old places were still reserved, and about 240 were refused.
- **`TestChangeMachines`** (29,750 of 30,000). A drained gateway keeps its share of the capacity, so listing a third gateway cut each share from 1,800 to 1,200, for
  about 1,000 clients each. While the clients moved, 250 were refused.
