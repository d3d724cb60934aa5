# Bug 266: about 600 unpaid knocks hid a paid tip from every journalist

**Found by** an independent test of the clients, with wrong clocks, full disks and floods.

**How it showed.** A journalist's page listed 606 requests that had cost no proof of work, and not the real one that came after them.

**Cause.** That page has a fixed space for requests, and filled it by age alone. A request did not record whether it had paid.

**Fix.** A request records that, and paid ones get the space first.

**Tests.** `web.TestUnpaidRequestsHideNoPaidOne` and `messenger.TestARequestSaysWhetherItHasPaid`.

**Cost.** A contact has one more optional key, `unpaid`.
