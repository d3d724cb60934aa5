# Short identifiers, and what a collision does

**The problem.** [A collision of a desk's 48-bit IDs](bugs/bug-832-two-sources-with-one-short-id.md) lost a tip in CI. An independent reviewer, a model, then listed every short identifier. The chances are calculated, and no outsider can force any of these collisions.

**The rule.** Where a match decides whether something is kept or to whom it belongs, the short ID only finds a candidate, and the full one decides. Where no full ID is at hand, the short one must be wider.

| identifier | bits | what a collision does | chance | decision |
|---|--:|---|---|---|
| a source's ID at a desk | 48 | It dropped a knock, or joined two sources. | 4 in 10,000 while a flood fills the log | The full IDs are compared. |
| a source's name at a desk | 24 | Two sources had one name. | 53% among 5,000 | See the bugs' [index](bugs/README.md). |
| a record's ID | 24 drawn, 8 counted | A message is dropped. | 6 in 10⁸ for each, after 256 | [Open](bugs/bug-838-a-records-id-collides.md): it needs a change of protocol. |
| a ticket's serial | 64 | An upload is refused openly. But about 2⁴² hashes find one serial among 5,000,000 from the order of outcomes, which links that client's addresses. | 3 in 10⁹ for a gateway | Open: it needs a change of protocol. |
| marks, and the tags of turns, offers and generations | 24 to 32 | A step is repeated or misread, mostly after a restore. | at most 6 in 10⁸ for each such event | They should widen with the records' IDs. |
| a desk's set of boxes | 64, keyed | A box is skipped. | 1 in 10¹² for each | It stays. |
| a card's checksum | 32 | One damaged or foreign card in 113,000 gets the wrong error. It is refused either way. | | It stays. |
