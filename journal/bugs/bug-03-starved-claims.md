# Bug 3: a client's own uploads and polls starved its Claims

**Found by** the independent review of overload at commit 4cd39cd.

**How it showed.** In a model of gateways that read one request in eight, the replies to 268 of 988 accepted onions expired. One went unclaimed for 24.8 periods.

**Cause.** All retries draw on one token bucket (`core/budget.go`). A Claim needed the bucket to be over half full, while uploads and polls took each token as it came.

**Fix.** A Claim that has waited a period for a token is *urgent*, and may overdraw the bucket by ten tokens. It therefore comes before every upload and poll. The same overdraft fixes [bug 34](bug-34-late-replies-under-loss.md).

**Test.** `core.TestAnAcceptedOnionIsClaimedWhileAnOverloadLasts`. No reply expires there now.

**Cost.** The lasting rate of retries is unchanged, so under heavy loss fewer of them are left for uploads. While a client is owed six or more outcomes and gets no answer, its uploads and polls get hardly any retries.

**What failed.** A bucket of their own for Claims doubled the lasting rate. `TestACrowdRecoversFromCongestion` and `TestAClientThatHearsNothingSendsLittle` both failed.
