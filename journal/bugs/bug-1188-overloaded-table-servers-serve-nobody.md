# Bug 1188: Overloaded table servers served almost nobody, and raised no alert

**Fixed.**

**Found by** an independent tester, a model, on real processes with a real Prometheus.

**How it showed.** A quarter more readers came than two table servers could serve. After two minutes, 1% of the reads succeeded. No alert was pending.

**Cause.** Handshakes take their turns in order of arrival, and could wait for as long as a whole read may last. So each was done just as its reader gave up. A connection that ended in that queue was not counted as refused.

**Fix.** A connection that has waited for a quarter of that time is closed and counted. The others have three quarters left. The limit is on each connection's own wait, so a flood from one address still delays only itself.

**Test.** `connlimit.TestALastingOverloadLeavesTheServedTimeToFinish`. Without the limit, 95 of its 1,000 clients are served in time, where 800 fit. In one run of the tester's script, 53% of the last 20 seconds' reads succeeded, and the alert was pending. `status` still says *well*.

**Cost.** A burst that would have been served within 15 to 60 s is now refused in part, and those readers try again later.

**Checked.** An independent tester, a model, read the change and its test, and found nothing wrong. Tables were read as usual without overload. It did not rerun the overload.
