# Bug 974: a tip paid the price of an old edition, and arrived unpaid

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** The operators raised the capacity, and with it the price of a knock. Of six sources with an earlier card, between one and five then arrived as unpaid requests, which a flood can displace. None was told.

**Cause.** A source took the price from its stored edition, and knocked before its run had fetched the present one. On a large network that fetch is spread over up to 20 periods.

**Fix.** A paid knock waits while the gateways name an edition that is ahead of the stored one, until that has come or two fetches have failed. The proof of work, the line's onions and the fetches go on as before, so a gateway cannot see the wait.

We rejected waiting for the fetch in every run, which would delay every tip by minutes. Knocking again after the fetch would spend a second knock of the privacy budget.

**Tests.** `messenger.TestATipFromAStoreWithAnOldEditionPaysThePresentPrice` fails without the fix. `core.TestAClientFetchesEditionsUntilItHasTheOneThatGatewaysName` checks that the wait ends.

`observer.TestAKnockThatAwaitsAnEditionLooksLikeIdling` compares an idle client's link with those of a knocker, a tipper, two who talk, and one that already has the edition. The edition comes late or never, on each of four paths. It found no difference.
All eight cases failed with each of three planted faults: a held knock that asks for a fetch, a fetch that is 1 ms later if the stored edition is old, and a knock that does not wait.

**Cost.** The first knock of a store with an old edition waits for the fetch. A gateway that lies about the edition can delay a knock by up to three of those spreads. One that hides an edition can still make a source pay too little.
