# Bug 417: An inventory took addresses that nobody can dial

**Found by** a trial of the operators' guide, at commit 6c501405.

**How it showed.** `operator init` put `0.0.0.0`, `[::]` and `192.0.2.311` into the part that goes to the other two organisations. Correcting one later takes an edition.

**Cause.** An address was checked only for its form, and a mistyped IP address has the form of a name.

**Fix.** The inventory refuses unspecified, multicast, broadcast and IPv6 link-local addresses, and a name that ends in a number. Editions are not checked for these, because a signed one must stay valid.

**Tests.** Nine rows of `operator.TestAWrongInventory`.

**Cost.** An operator who has such an address must correct it before the next edition.
