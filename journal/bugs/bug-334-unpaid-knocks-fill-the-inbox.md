# Bug 334: 1,000 unpaid knocks kept a paid request out of the inbox

**Found by** an independent test of the clients.

**How it showed.** After 1,100 knocks without a proof of work, a paid one was on no page until a restart or a decline.

**Cause.** Paid knocks went first only among those that waited. Unpaid ones that came earlier could take every place.

**Fix.** Up to 100 paid requests are shown however many unpaid ones are.

**Tests.** `messenger.TestAPaidKnockIsShownInAnInboxThatIsFullOfUnpaidOnes`. `TestAKnockOutlastsAFlood` and `TestAnUnpaidFloodKeepsNoSourceOut` expected the paid knock to wait, and now expect it to be shown at once.

**Cost.** The inbox can hold 1,100 requests.
