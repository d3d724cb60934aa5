# A lighter load generator, with the same clients

## The problem

At 2,000,000 clients the generator took 15 to 18 KB and at least 110 µs for each client in a round, and 222 s before the first upload.
Nearly all of that wait was handshakes. Every load process also planned every client, so memory grew with the square of the load, and
5,000,000 clients would hardly have fitted beside the servers. The targets were 30 s, and 2 KB and 40 µs for a datagram client.

**The start meets its target. Memory fell to two fifths, and CPU time only by 12 to 23%, so both miss theirs.**

## The choice

We could write a second, lean client, or make the real state machine cheap to drive. The profile decided. Of 75 µs for a datagram client
on a Xeon with IFMA, wrapping its onion took 14, the kernel 13, sealing and opening datagrams 6, and opening the reply 3. A lean client
pays those too. The machine itself has about 1 KB, and a second copy of its rules would have to follow every change of the protocol. So we did
not build the lean client. Every client runs the real machine, and the generator answers only its first dial, with a copy of a real greeting.

The first design had a hole, which we found by reading: a client whose probes are lost goes on using the connection of its greeting. That connection
is therefore really made at the first write. One test compares the two greetings, and one loses every datagram. A third compares the two kinds of
client in one run with loss, moving addresses and lost zones, by the number, gateway and time of their requests and answers.

## What each change gains

These runs had 110,000 clients and cadb7796's servers on two cores of an AMD EPYC, twelve runs side by side. Each row includes those
above it. Memory is the peak of the whole process. A star marks a run in which the two cores were too few, and under 99% of the uploads got in.
No run had a violation.

| change | datagrams only: µs in three runs | median KB | a tenth on TLS, one run: µs | KB |
|---|---|---|---|---|
| issue tickets | 90, 98, 95 | 6.9 | 105* | 12.3 |
| count bytes | 91, 93, 97 | 7.0 | 112 | 14.9 |
| plan by district, which cannot gain with one process | 88, 96, 92 | 7.1 | 109 | 14.8 |
| build onions in reused memory, from one hash | 84, 88, 85* | 6.6 | 107 | 12.3 |
| a log of requests, in place of maps | 83, 87, 90 | 5.9 | 105 | 12.2 |
| parse and open a repeated frame once | 79, 86, 86 | 5.6 | 99 | 11.4 |
| read TLS on a new goroutine | 79, 90*, 85 | 5.6 | 103 | 11.8 |
| 20% of room for garbage | 87, 89, 87 | 4.0 | 99 | 6.4 |
| a shorter record | 85, 90, 84 | 4.0 | 106 | 7.8 |
| random bodies between partners | 84*, 88, 82* | 4.2 | 106 | 9.2 |
| skip stale timers, and reuse their slots | 77, 86, 81 | 4.4 | 104 | 8.4 |
| huge pages for the clients | 80, 86, 77* | 4.1 | 104* | 8.0 |

On the Xeon, single runs of datagram clients went from 77 µs and 7.2 KB to 57 µs and 3.7 KB, of which about 2.3 KB is live.

These guesses were wrong:

- Huge pages gained less than runs differ, and reused timer slots saved no garbage. Commit 8e5c95b9, "load: give up huge pages, and the reuse of timer slots", removed both.
- A new goroutine after the handshake showed no gain in its one run, probably because the collector shrinks stacks anyway.
- The nodes need over 5 s to start, and the schedule allowed 4. The first run of 2,000,000 therefore missed its round and waited 57 s.
  In that run 322 clients sent nothing in two rounds, after a warm-up round of 12 s. We did not trace that, and it did not recur.
  A large run now gives up a quarter of its time for connecting before it waits a period. On three cores, with 110,000 clients and 16,500 mute sockets, a warm-up round then took only 88% of the uploads.
- We expected sorting to dominate the checker. Sorting keys in place of clients took a synthetic round of 2,000,000 only from 7.6 s to 7.2, since decoding and cache
  misses cost more. Checking several rounds at once is what halved its time. The record of that round shrank from 272 bytes a client to 125.

## How much of a gain in latency is only the generator

Both sides had cadb7796's servers, 2,000,000 mixed clients and full noise, on 32 cores of an AMD EPYC without IFMA. They ran alternately, in the order of the rows:
`deaddrop-lab bench --clients 2000000 --rounds 2 --period 30s --noise 300000`. A profiler sampled the load processes at 49 Hz for 30 s of each run. No run had a violation.

| generator | latency, s | servers' CPU, s | generator's CPU, s | its memory, GB | start, s | checker, s | uploads in |
|---|---|---|---|---|---|---|---|
| old; void, since the host withheld 3,350 CPU-seconds | 14.0 | 465 | 433 | 40.9 | 224 | 10 | 65% |
| new | 8.84 | 358 | 235 | 11.9 | 27 | 6 | 100% |
| old | 8.34 | 369 | 289 | 29.7 | 222 | 16 | 100% |
| new | 7.03 | 326 | 223 | 11.8 | 27 | 6 | 100% |
| old | 6.80 | 315 | 235 | 29.3 | 222 | 15 | 100% |
| new | 6.18 | 299 | 206 | 11.6 | 27 | 6 | 100% |

The machine got faster throughout. Each new run beats the old one before it by 9 to 16%, and loses to the old one after it by 3 to 6%. The mean of the two new runs around
an old one is 3 to 5% below it in latency, and 1 to 7% in the servers' CPU time. **So allow about 5% for the generator, which is less than these runs differ.**
To avoid the question, apply the generator's commits to cadb7796, as we did here. They conflict in one line.

One run of 5,000,000 clients on those servers fitted in memory, with 32 GB for the generator and 41 for the servers, and started in 91 s. But the processors were overloaded: the warm-up
aborted, the generator fell 22 s behind, and no round took over 2,480,806 onions. The checker found no violation. We have not run 10,000,000.

## What is left

Without IFMA, X25519 is 30% of the generator's time, and the kernel 25%. Nothing else is above 3%. Consecutive private keys would replace each multiplication with one
addition, but the servers could recognise such keys, so we did not try it. A TLS client has about 17 KB live, mostly in crypto/tls and its goroutine. A datagram client's 2.3 KB are
its machine (1 KB), two parked outcomes, its onion and two rounds of reply keys.
