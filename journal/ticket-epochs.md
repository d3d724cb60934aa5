# One logged ticket key for each epoch

The code was added in 97be8692.

## The problem

Any replica of position 1 could draw a ticket key, and the others copied it. Nothing ordered the keys but a *revocation level*, a number computed from the revocations in force.
That number fell when an issuer expired ([bug 185](bugs/bug-185-expired-revocation-and-ticket-keys.md)), and each key derived from a signing key that an edition could change.
Version 6 also needs one key that all gateways agree on, because the handshake key derives from it, and a ticket has only one byte to name it.

## Where the epochs are logged

These were compared on paper, and only the last was built.

| option | result |
|---|---|
| A record of the round in which the epoch begins | The ledger forgets a round after 26 periods, and a key lives for 12 hours. The replicas' disks would be the authority again. |
| Every round's plan repeats the list | A proposer needs the previous plan, which a long stall has deleted. |
| One register that belongs to no round, changed by compare-and-swap | Chosen. It takes 35 lines in the ledger, and an old disk cannot answer for it. |

An epoch's number is at least its first round, so numbers rise even when every disk is lost. A replica keeps a copy of the list only to begin the list of a replaced ledger, so that tickets outlast `ledger replace`.
The others refuse its shares if they remember a later epoch. At first they could answer before they had read their own copies, which a run with the race detector showed.

## Which key follows a revocation

The list holds the set of revocations that the newest key's maker had enforced. Sets are compared by inclusion, so an expiry changes nothing, and replicas that differ do not take turns to begin epochs.

Three first guesses were wrong. Each was found by reasoning about a stolen replica, before any test ran.

- *A thief cannot predict its own revocation, so the list is proof enough.* It may hear of the revocation before the honest replicas do, and log a key of its own that names it.
- *Then each replica notes which listed revocations it lacked when it took the newest key.* The thief logs two keys, and hands over only the first. So each replica stores, for every key, what it enforced when it took that key, and begins an epoch when it enforces more.
- *Between a revocation and the next epoch, a replica lists its keys as replaced.* Gateways never forget that. If that replica then lost its disk, and no epoch followed, they would have no key for six hours. It now lists no key in that time, and gateways apply the same rule by themselves.

A replica that hears of an epoch before the revocation behind it would begin a second one. So it waits up to 2 s for the revocation.

## What it costs

- A new key needs the ledger. After a revocation in a stall, gateways stop trusting the old key at once and have no new one until the stall ends. No round runs in that time.
- A key needs shares on a majority of the disks, or one replica's memory, where a salt needed one disk. If it is lost, a new epoch begins after 5 s, and running gateways keep the old key.
- The code did not shrink: the replica has 403 lines for it, where it had 367. It no longer has levels, keys that derive from the signing key, or superseded keys.

## Tests that were replaced

| deleted, in `replica` unless it says otherwise | successor |
|---|---|
| `TestBugAnEmptyReplicaCopiesTheKeyOfAnExpiredRevocation`, `TestAnEmptyReplicaCopiesTheKeyInUseAfterARevocationHasExpired` | `TestEmptyReplicasCopyTheKeyOfAnExpiredRevocation` |
| `TestBugAReplicaThatMissedAWholeRevocationDoesNotListTheStolenKey` | `TestAReplicaThatMissedAWholeRevocationDoesNotTrustTheStolenKey` |
| `TestAPollGivesKeysOnlyToGatewaysAndSaltsOnlyToReplicas` | `TestOnlyAFreshReplicaGivesOutKeysAndAPollOnlyToGateways` |
| `TestTicketKeysSurviveARestart`, `TestAReplicaWithAnEmptyDiskCopiesTicketKeysFromTheOthers`, `TestALostDiskAddsNoTicketKey`, `TestALostDiskAddsNoTicketKeyWhenAllReplicasRestart` | `TestTicketKeysSurviveARestartOfEveryReplicaAndALostDisk` |
| `TestAReplicaWithoutATicketKeyWaitsForAStaleOne` | `TestAKeyWhoseSharesAreLostGivesWayToANewOne` |
| `TestATicketKeyFollowsTheEditionThatReplacedTheSigningKey`, `TestALateRekeyKeepsTheTicketKeyInUse` | `TestANewSigningKeySignsTheTicketKeyInUse` |
| `TestASaltFromAPollThatSpansARevocationIsRefused` | `TestAKeyThatAStolenReplicaPlantsDoesNotSurviveItsRevocation` |
| `TestTicketKeysThatExpiredWhileAReplicaWasDownAreErased` | `TestTicketKeysAreErasedInAStall` |
| `TestADamagedTicketKeyIsNotUsedAndIsCopiedAgain` | `TestADamagedShareIsNotUsedAndIsMadeAgain` |
| `record.TestTicketKeysSurviveEncoding` | the tests of `keyring`, whose keys all pass through the encoding |
