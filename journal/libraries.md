# Two open findings, and libraries in place of our own code

## Two open findings

Both come from the [attack on renewal and expiry](renewal-and-expiry.md#an-independent-attack). Each test below failed before its fix.

**An old backup of the operator's folder let a revoked key back in.** The backup renews the key, and revoking the old issuer undoes the revocation.
The replicas cannot tell the operator's revocations from a thief's, since one issuer signed both. Only the operator can.

| option | why not |
|---|---|
| sign all of the old issuer's revocations again | a thief who has revoked every node would then have shut the position down for good |
| one flag that overrides the refusal | an operator who must undo a thief's revocation would readmit a stolen key with it |
| **list the nodes, and demand that each is revoked again or named with `--readmit`** | |

The command asks the replicas for their revocations, and refuses unless all of them answer, or a majority that has caught up. A majority alone would not do, because a replica with an empty
disk knows none. Demanding one that has caught up would not do either, because replicas that the thief has revoked cannot catch up after a restart. `renew` already failed for such a key, with only "409 Conflict". It now names the nodes.
Tests: `TestAnOldBackupDoesNotReadmitARevokedKey`, `TestAThiefsRevocationsAreUndoneOnlyForTheNodesNamed` and `TestNoIssuerIsRevokedUntilEnoughReplicasHaveListedTheRevocations`.

The check cannot see a revocation that the replicas have forgotten. That happens when its issuer expires, or when a thief signs 256 newer ones. A backup also does not know of an issuer that was made after it, and so cannot revoke that one.

**A new edition ended the expiry up to 90 days before it began.** A round now carries no message if its own edition has expired, or the newest has. The newest still counts, so that operators can bring an expiry forward at once.
No format changes, so the vectors do not. The independent clients in `audit/` and `test/conformance` parse the date, and do not apply the rule.
The price is a gap if an edition begins after the one before it expires. A signer is shown that gap, the warnings and alerts count it, and users are told when it ends.
`TestANewEditionEndsTheExpiryOnlyWhenItBegins` replaces the test that recorded the old behaviour.

## Libraries, and one survey

We expected these changes to remove about 200 lines. Together they removed none: only the locks became shorter.

| change | outcome |
|---|---|
| `cryptobyte` in `convo` | Done for cards, invitations, message bodies and tips, which a stranger writes and whose fields vary in length. It is longer, but the sums of offsets are gone. Frames and stored ratchets have one length, and stay as they were. |
| `cryptobyte` in `wire` | Done for splitting off a frame, which `Parse` and `ParseRequest` now share. A request still allocates nothing. It takes 22 to 25 ns where it took 12, in three alternating runs, which is 0.02 CPU-seconds for two million. Reading the fields with it (49da228) was reverted (0ff698a): their length is already checked, so it added 23 lines and no safety. |
| `gofrs/flock` | Done. `internal/host/lockfile` replaces four files of system calls. The library locks a file's first byte, which on Windows keeps readers out, so `chat-address` now has a lock file beside it. The messenger has 15 third-party modules, of the 16 that we allow. **The Windows locks were compiled and not run,** because only Wine 8.0 was at hand. Run `deploy/try-wine` before a release. |
| One survey for `doctor` and `status` | Done, in `internal/ops/survey`. `doctor` makes one handshake with each gateway where it made two. In an operator's folder it now fails a server that refuses to give its report, which it used to count as reached. |
| Moving the comparison with Vuvuzela to the lab | Not done. `deaddrop privacy --json` has the fields `vuvuzela_rounds` and `vuvuzela_tuned_rounds`, and its fields are promised to scripts. The messenger may not import the lab, so the 67 lines stay. |
| A binary configuration, without our TOML parser (549 lines) | Not done. Scripts take the path of `network.toml` from `dev`, operators read and compare drafts before they sign, and the protocol and its vectors define the text. A binary file would also need a decoder with the same limits, and a printer. [The parser's page](configuration-parser.md) rejected it for the same reason. |
| A signed list of node keys, in place of renewals and revocations | Not built; see below. |

**Why no signed list.** One versioned list would be simpler to reason about, and a node that is absent from it is revoked. But an old backup would sign a list with the stolen key in it, which is the first finding again.
A thief with the issuer could sign the highest version, so the root would need an epoch that overrides it, which is today's revocation of an issuer. The list must expire, so the daily timer and the way back for a lapsed node would stay.
Clients check a gateway by its certificate in the handshake, so they would need either certificates as well or the list. What is left to save is small, and the present design has been attacked while this one has not. This is an argument, not a measurement.

**Licence notices.** `deploy/notices` collects the licence and notice files of every linked package, and each archive and package carries them as `NOTICES.txt`. We built the release for Linux on amd64 to check that. `deploy/try-rebuild` was not run again.

## Lines

These are the changes in the files that this work touched, with comments and blank lines, and without the journal. Before is 00d350e.

| | product code | tests | documents |
|---|---:|---:|---:|
| before | 5,623 | 2,300 | 2,261 |
| the two findings | +148 | +190 | +7 |
| `convo` | +19 | | |
| `wire` | +10 | +16 | |
| locks | −42 | +89 | |
| survey | +16 | +1 | |
| notices (a script and the release's configuration) | +53 | | +2 |
| tests for planted bugs that were missed | | +91 | |
| after | 5,827 | 2,687 | 2,270 |

## Planted bugs

We planted 25 bugs in the changed code, one at a time, with `go test -overlay`. The bugs in [bugs](bugs.md), [replanted-bugs](replanted-bugs.md), [fuzzing](fuzzing.md) and [store](store.md) are all in code that did not change,
so we took those that other pages list for these parts, and added our own. Seven were missed. No test of those checks had been removed or changed; there had been none. All are caught now.

| bug | caught by |
|---|---|
| A command goes by the store's lock, and trusts an old address ([privacy-review](privacy-review.md)); its own lock is exclusive | `TestStaleAddress` |
| A crashed chat's address is left behind ([releases](releases.md)); its lock file is | `TestScripts/store`, with `-tags full` |
| A chat takes its lock before it empties the old address | `TestAnOldAddressIsNeverFoundLocked`, new |
| The store's lock is shared | `TestSecondProcessIsLockedOut` |
| A line's lock is shared; it saves after closing | `TestFileStore` |
| A lock on a removed file counts | `TestALockOnARemovedFileIsRefused`, new |
| A frame may be too long | `TestABadHeaderIsJudgedAlone` |
| A cut frame parses; any frame is a request | `TestOnlyWholeRequestsParse` |
| Parsing a request allocates | `TestParsingARequestAllocatesNothing`, new |
| A message's lifetime is dropped | `TestExactlyOnceInOrder` |
| **Missed:** a card with a span of zero, or a first day that overflows ([messenger-review](messenger-review.md)), or extra bytes | `TestAHostileDesksCardIsRefused`, new |
| **Missed:** an invitation with extra bytes | `TestInvitationErrors`, with a new case |
| **Missed:** a tip's length is not checked | `TestATipWhoseLengthExceedsItsTextIsRefused`, new |
| **Missed:** any announcement makes a gateway ready ([seeing](seeing.md)) | `TestAGatewayHasKeysOnlyIfItAnnouncesTheOpenRound`, new |
| **Missed:** `doctor` does not try the ledgers' addresses | `TestAReplicaTriesTheOthersLedgers`, new |
| UDP is assumed to work; a dead peer counts as reached | `TestRunningNetwork` |
| A majority of stale replicas may list the revocations | `TestNoIssuerIsRevokedUntilEnoughReplicasHaveListedTheRevocations` |
| The newest edition's expiry does not count | `TestAnExpiredLineIdlesAndLooksTheSame` |

Five fuzz targets ran for a minute each, and found nothing: `wire`'s `FuzzParse` (766,012 inputs) and `FuzzWhatParsesEncodesTheSame` (782,068), and `convo`'s `FuzzPasted` (43,627), `FuzzUnpack` (262,584) and `FuzzPayloads` (9,732).
