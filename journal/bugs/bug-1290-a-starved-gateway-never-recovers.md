# Bug 1290: A starved gateway stayed starved after it had got its cores back

**Fixed.** No release had it.

**Found by** CI, in one run of `bench.TestADeepOverloadDelaysOutcomesAndLosesNone`.

**How it showed.** For 14 rounds after the overload had ended, the gateways let in about 70 of 20,000 clients, and served no board.

**Cause,** by reading. Since [bug 1101](bug-1101-accepted-claims-wait-behind-a-crowd.md), a starved gateway's other readers wait while a reader of claims is behind. Only that reader's next batch ended this, and with so few clients none came. The other readers were then always behind, and a gateway that is behind does not look for more cores.

**Fix.** A reader's word that it is behind lapses after two periods.

**Test.** `gateway.TestAReaderThatGetsNoMoreClaimsHoldsUpNoOtherForLong`, which we saw fail.

**Cost.** None.
