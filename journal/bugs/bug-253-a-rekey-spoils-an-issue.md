# Bug 253: a new signing key made one issue unreadable

**Found by** an independent test of the operator's tools.

**How it showed.** An edition with a new signing key began with an issue, and was published at nearly the last moment. Nobody could read that issue, while `status` showed it as served.

**Cause.** The table servers already had permits under the old key, which clients then refused. A server asked again only when its own key changed.

**Fix.** A server checks its permits as a client does, and asks again for any that fails.

**Test.** `table.TestAPermitIsObtainedAgainUnderANewSigningKey`.

**Cost.** Two checks of a signature at each step of the timetable.
