# Restored and copied stores

## The problem

Testing from outside stopped a desk, copied its folder, let the original exchange a message each way, and then started the copy. Two messages
showed as delivered and never arrived. "…do NOT come to the station on Friday" arrived as "come to the station on Friday." The other direction stayed
at "Sending 100%". Pieces were acknowledged by number, and the copy used the same numbers for other pieces.

The earlier reviews and tests missed it because the package made "never go back to an older saved state" a rule for its caller. The property tests
kept that rule, and the caller passed it on to the user as one sentence in the guide. No code could enforce it, and breaking it gave a wrong answer
instead of an error.

Working through forks showed two more defects:

- Two running copies seal different payloads with one key stream. With one copy idle, the XOR that position 3 can compute was
  `\x02\x00\x00\x10the file is real`, in the clear.
- Two running copies and their partner are three visitors, so the mailbox answers nobody, for ever, and each sees the other as offline. The scripted
  gateway of the tests hid this: it gave each of three visitors some other visitor's body.

## Options

Only the chosen design was built. The others were rejected on paper.

| option | why not |
|---|---|
| Wider piece numbers | A restored store still uses the same numbers again. |
| A random session ID and a handshake at each start | It costs rounds at every restart, and a virtual machine's snapshot restores the ID too. |
| A digest in each message and in its acknowledgement | The stream still needs a way to resynchronise, and 280 bytes no longer fit in four rounds. |
| End the conversation when histories differ | A desk that restores a backup would lose every source, and cannot reach them to say so. |
| Keep every message's ID for ever | The contact's record is written in every round, and would grow without bound. |
| Misuse-resistant sealing in the onion's body | It would protect every application, but it changes the network's protocol for a fault of the messenger's store. |
| **Name each position by a hash of the stream so far** | Chosen. It needs no knowledge of when or how a store was restored. |

[The protocol](../docs/messenger.md#frames) has the details. The header grows from 4 bytes to 9, and a record starts with a 4-byte ID. That is the
most that keeps 280 bytes in four rounds, and it is why the checks have 28 bits and not more.

| | before | after |
|---|---|---|
| bytes of text in a one-round message | 76 | 67 |
| rounds for 280 bytes | 4 | 4 |
| rounds for 4,000 bytes | 53 | 57 |
| rounds until a short message is acknowledged, first thing after a restore | wrong answer | 5, against 2 without a restore |

Frames are enciphered with EME from `github.com/rfjakob/eme`, since the standard library has no wide-block mode. The document's example payload was
computed by a separate script, with its own EME over OpenSSL's AES, and agrees.

For two running copies, a side that hears nothing stays away at random in every third round. In 300 simulated runs each, with a message queued on every copy:

| rounds until | one side forked: mean, worst | both forked: mean, worst |
|---|---|---|
| someone has a notice | 33, 104 | 34, 113 |
| everyone has a notice | 67, 159 | 79, 209 |
| everyone is told that two copies are running now | 99, 293 | 112, 299 |

That is slow. Backing off more often would be faster, but would cost more than the present one round at most when a partner who was only offline returns.

A host's backup from before the meeting could recover if the guest went back to the rendezvous now and then. We did not do that: anyone with a copy of the
invitation could then see when the guest is online. Both users are told after a day instead.

## Wrong guesses

- The stream's hash first started from zeros. A thief could then have tested guesses of a message that had disappeared. It now starts from a secret.
- Recovery first took four extra rounds, because each side answered a request for its status that had crossed the answer.
- The property test with real stores first demanded that the surviving copy get every message that was still queued at the end. One history in the second
  hundred that we ran failed. Replaying its seed showed 12 such messages in 150 runs, and each had been stored by the copy that was then stopped, with its
  acknowledgement still on the way, and both users had been told. The test now accepts exactly that case. Its seeds and workload are unchanged.
- We overlooked `observer.TestBlockingOneContactShowsNothingToAnother`, which compares mailboxes byte for byte between runs, and the new format failed it. Message IDs
  and the backoff are random, and must be, since two copies of a store have all else in common. The test's fixture already fixed the lines' random offsets, and now
  fixes these two draws too. Its comparisons are unchanged.

## What was run

On the old code, the scenario above gives the same cut message. The property test with real stores failed in 6 histories of 6: four with a false
"delivered", and two with a message that was repeated or never said. In a crowd nobody was told in 5,000 rounds.

On the new code, 10,000 histories of `talk.TestRollbacksAndForks` and 300 of `messenger.TestRollbacksAndForksOfRealStores` passed. So did 3,000 of the older
property test for each way of meeting, which now also fails if a crash is taken for a restore. `audit/messenger.py` with seed 1 found no broken promise; it does not restore stores.

We then broke the code in eight ways: marks without a hash, pieces checked by count alone, no check for repeats, a restart that keeps half a record, ignoring
what the partner has forgotten, no backoff, forgetting IDs while records are resent, and a status that promises too much. The tests caught the first six.
`TestNoIDIsForgottenWhileRecordsAreResent` was written for the last two, and catches them.

## What an independent review found

- **A copy from before the first meeting jammed the conversation in silence.** It blocked every odd round, 10,000 of 20,000, while the even rounds kept
  resetting the count of silent rounds. A guest now skips the rendezvous in one even round of six, so the copy is noticed.
- **The backoff makes the choice of mailbox depend on replies.** That does not affect one person's bound. But an adversary can make two pairs that swap
  partners shift the count by 2 rather than 1, which spends that budget 1.4 times as fast. We kept the backoff, and corrected docs/privacy.md.
- It ran 6,000 further histories with a tiny memory of message IDs, and found no cut, splice, repeat or false delivery.

## Two running copies use one key twice

They seal different bodies under one key, which [a wide-block cipher now tolerates](bugs/bug-1142-two-copies-use-one-key-twice.md). Their three visits to one mailbox still stand out.

## Which messages are queried

Both stores may have been restored, so after every restart the sender also queries its other messages of the last two epochs, newest first, and marks those that the report lacks. It skips any that was delivered before a remembered one was written, unless the report names a restart after that delivery. One query is outstanding at a time. Repeat it after a restart, or if the report has an unknown `ack`.
