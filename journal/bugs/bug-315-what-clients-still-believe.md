# Bug 315: what clients still believe without proof, and which revocations they miss

**Open.** No fix has been tried yet, and no test in CI shows these.

**Found by** reading the code while bugs 209, 237, 238 and 272 were fixed. Only the last was shown, on real processes.

- With exactly two gateways, a third unproved denial is believed if the other gateway is silent. A stolen gateway can so end a wait falsely.
- A signed expiry covers aborted rounds too, so a stolen gateway can call one *expired* once the retention has passed.
- *Expired* for a reply whose copies are all lost has no proof. It needs two gateways, so with one left the line waits.
- A reader believes one gateway's refusal of a board that is a day old by the device's clock.
- A `client.Boards` with no line running learns of no revocation.
- Clients get no list of revoked keys for positions 2 and 3, so a revoked table server there could still acknowledge a desk's upload.
- Behind a proxy that takes 22 s to connect, a client cannot fetch revocations or editions from a gateway that has moved, until that edition begins. `fetch.DialNode` gives the new address only half of 40 s.
  It should begin to dial the old address then, without cancelling the first dial.
