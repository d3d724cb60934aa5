# Bug 1260: A missing lease stopped all messages, and raised no alert

**Fixed.** No release had it.

**Found by** an independent tester, a model, on real processes whose clocks skipped days.

**How it showed.** In a network that was over a week old, every upgraded client idled while `status` said *well*, and no metric had changed. That happened while one operator had not yet renewed with the new program, and 7 days after a folder from before a `rekey` had been restored without the newest edition. `renew` succeeded in both cases.

**Cause.** `status` and the alerts watched only the certificates' own expiry, and a certificate can be renewed without the [lease](../stolen-keys.md#leases) that clients need. Only the log of position 1's gateways told of that, which the operator at fault may never see.

**Fix.** A replica reports the end of its lease as its expiry, if that is sooner. So its own operator gets the usual ticket, the page and the problem in `status`.

**Tests.** `netconf.TestACertificateTellsWhenClientsStop` compares the date with what a client does. `released.TestAWithdrawnSigningKeyLapsesWithoutAnEdition` now also demands that `status` name the replicas of that position, and of no other.

**Cost.** The alerts can come early, since each replica judges only its own certificate. In an upgrade, they fire from a replica's restart until the new `renew` has run. A replica that is enrolled after `rekey` raises them until the edition begins.
