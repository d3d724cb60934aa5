# Bug 834: A client that had lost its first claims waited half a period for the next

**Fixed.**

**Found by** a whole run of CI, in `sim.TestDamagedDiskSchedules/6`. An independent tester, a model, traced it.

**How it showed.** With 10% loss and one of three gateways dead, an accepted client had its reply after 29 s, where the test allows 15. Two of its six claims had gone to the dead gateway, and it then waited 15 s.

**Cause.** In a quick network a client claims every P/15 until half a period after the deadline. The gap then grew to P/2 at once, although it fell to P/4 again in the second period.

**Fix.** In a quick network, the limit of P/4 applies to the first period too.

**What failed.** We tried to keep claims away from the dead gateway, in the core's model of a crowd. It had 20,000 clients, 30% loss, no expected time, and one dead zone of three. The table counts the clients that had no reply after 15 s, with three gateways and with nine.

| order of the claims | the zone was dead before | it dies at the deadline |
|---|--:|--:|
| every gateway in turn, as before | 275, 272 | 357, 366 |
| skip a gateway that has left an upload unanswered | 254, 269 | 379, 373 |
| every second claim to the gateway that accepted the onion | 198, 151 | 492, 726 |
| the same, from the fourth claim | 229, 206 | 418, 476 |

A gateway does not acknowledge a claim, so the worst placed client, whose backup is the dead one, has no evidence against it. Favouring the gateway that accepted the onion loses as much when that one dies as it gains otherwise. So the order stays.
In the same model, the fix brought the time by which 99.5% had their replies from 50–57 s down to 33–36 s. It does not change how many are later than 15 s.

**Tests.** `core.TestAClientThatHasLostHalfAPeriodsClaimsSoonClaimsAgain` fails without the fix.
No timetable can ensure a reply within 15 s against random loss, and by estimate some schedule missed that in 1 to 2% of CI's runs. So the simulator now excuses a late client if it has itself spoiled four requests that could each have brought the reply in time.
`core.TestAnAcceptedClientKeepsClaimingForHalfAPeriod` demands those requests without any chance. [The review of that change](../changed-tests-reviewed.md) is separate.

**Cost.** When a quick network stalls, each accepted client sends about one more claim, once.
