# Bug 7, in part: damaged configuration files were trusted

**Found by** the independent review of the servers at commit 4cd39cd.

**How it showed.** In a test with power cuts and a weakened build, replicas started without their revocations, and nothing said so. Reading the code for that cause found more.

| file | what happened | now |
|---|---|---|
| a node's `revoked.toml` | If it was emptied, or cut between two entries, it passed for a complete list. Other damage kept the node from starting. | It ends with a checksum. A damaged file is logged and shown by `doctor`. The entries whose signatures verify are kept, and the rest are fetched before the node serves. |
| a node's stored `network.toml` | Damage kept the node from starting. | It counts as missing. An intact file of another network still stops the node. |
| a node's `renewals.txt` | After a read error it counted as empty, and was overwritten. | A read error on any of the three stops the node, and nothing is written. |
| all three, on a running replica | A replica confirmed a publication as stored if it had ever written the same bytes. | Each publication writes all three again, so the daily renewal also repairs them. |
| a replica's `signing.pem` | A damaged block was skipped. | The file is refused. |
| the operator's `certs/` and `retired/` | A certificate with a changed key still parsed. **`revoke` then revoked a key that nobody had, and reported success.** One unreadable file stopped all renewals. | Signatures are checked up to the root. `renew` serves the other nodes, and then fails with the file's name. |
| the operator's `issuer.pem`, `signing.pem`, `signed/`, and the keys in `operator.toml` | They were only parsed. | Each is checked against a signature or its public key. |

**Tests.** `config.TestADamagedFileIsNoticedAndCountsAsMissing`, `config.TestANodeDoesNotStartOverAFileThatItCannotRead`, `configsync.TestDamagedRevocationsAreStoredAndFetchedAgain`,
`operator.TestADamagedCertificateIsNeitherRevokedNorRenewed` and `operator.TestTheFoldersOtherFilesAreChecked`.

**Cost.** A publication takes three synced writes on each replica. A `revoked.toml` from an earlier release has no checksum, so it is reported as damaged once, and all its entries are kept.

**Limits.** If a majority of the replicas lose their revocations together, that is the same as losing their disks. They get them back from the other positions' replicas within seconds, or from the next `renew`.
The files that people edit (`node.toml`, `inventory.toml`, and `floor` in `operator.toml`) have no checksum. A file that has vanished from the operator's `signed/` or `revoked/` is not noticed.
