# Bug 12: one stolen gateway hid every board from a desk

**Found by** the independent review of the page and hostile peers at commit 4cd39cd.

**How it showed.** A gateway told a desk's reader that every round had aborted. The desk said that it was connected and up to date, and never got a tip that its source saw as posted.

**Cause.** Nothing about a board was authenticated, and a reader kept its connection for as long as answers came. An empty or altered board, *expired*, or very slow answers would have worked as well.

**Fix.** A replica of position 1 signs each final outcome on request: the digest and size of each page, or no pages for an abort. Gateways store this summary, and send it before the board.
The reader checks the signature and every page. It believes *expired* only from several gateways ([bug 10](bug-10-board-called-expired.md)), and one connection keeps it for at most two turns of five periods and 20 s each.
A desk now reads untried boards before it retries any, so boards at which a gateway stalls cannot keep new ones waiting for hours.
The reader's check also catches a gateway's damaged disk.

The signature is not part of the outcome record, because an abort has no record, and because a late edition can change the key ([bug 11](bug-11-late-edition.md)).
Each page has its own digest, so that a wrong page does not spoil a large download that has passed through several gateways.

A review found two more ways for one stolen gateway to keep boards from a desk.
- In a flood of knocks, it stalled at each board whose home it was. With three gateways a board then took 77 s, and with five 41 s, so the desk fell behind for good. A reader now avoids the gateways that have put it behind ([bug 73](bug-73-one-of-two-gateways-slows-a-desk.md)).
- While hostile readers crowded the other gateways, each large page came from many of them, and the stolen one spoiled every attempt. After a wrong page, a reader now returns to the same gateway for a turn.
  A later review got round that, because the reader left as soon as one connection brought nothing, which is common at a crowded gateway. It now leaves only after a period without a box.

**Tests.** `session.TestAStolenHomeCannotKeepADeskBehindInAFlood`; `session.TestAStolenGatewayCannotSpoilEveryPageWhileTheOthersAreCrowded`; `session.TestAStolenGatewayCannotSpoilEveryPageWhileTheOthersOftenSendNothing`; `messenger.TestOneGatewayCannotSilentlyHideEveryBoard`; `session.TestOneGatewayCannotHideOrAlterABoard`, with twelve ways to lie or stall; `messenger.TestBoardsThatStallDoNotDelayNewOnes`; `docs/vectors/summaries.json`.

**Cost.** The client protocol is now version 4, and boards from before the upgrade count as expired. A board grows by 77 bytes, and 36 for each page. A desk that is behind makes a handshake about every six periods.
A gateway makes one more call to the replicas for each round, including each round of a stall, and syncs one more small file, which `board_mib` does not count.

At first a reader changed gateways every turn even while it kept up, which cost an idle desk a handshake every three minutes. `observer.TestCostOfStayingOnline` caught that. It now does so only once it is a round behind.

**What remains.** A corrupt position 1 can sign anything. In a flood of knocks, a stolen gateway can withhold a board of which it has the last copy, and can delay the desk at each board that the other home does not supply at once.
A page that takes an honest gateway longer than a turn to send was [bug 80](bug-80-slow-page-spoiled.md).
