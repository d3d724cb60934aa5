# Who has a source that comes back

**The problem.** Readers and an assignee were properties of one record, but a source has several in turn: it knocks again after a removal, or it reconnects. Bugs 327, 388 and 429 each closed one path, and testers then found four more.

**The design.** Three functions decide. `sight` says who sees a contact, `responsible` who may change it, and `Desk.findContact` which readers a claim brings, whether the earlier conversation is live, removed or still in the log. `messenger/heirs.go` passes changes on.

| choice | why | rejected, by reasoning |
|---|---|---|
| A removed source's readers are kept without a time limit | A source can reconnect at any time. | The list of removed IDs, which expires, and which a flood of declined junk empties. |
| They are in the settings' record | That write commits the removal, so no crash can separate the two. | A record of their own, which needs an order of writes and a repair. |
| An heir copies its readers | Stored records stay valid, and an accepted heir can be restricted by itself. | Working them out at each look from the chain of claims, which breaks where a link is removed. |
| An arriving tip is hidden from those who may not read every source | The knock cannot carry the claim safely (bug 388). | Showing it to the owner alone, which would hide it from a desk's only journalist too. |

**The test.** `TestJournalistsSeeAndRemoveWhatAModelAllows` runs 8 seeded histories of 80 steps with an owner, three journalists and a real source. The steps restrict, assign, accept, remove, invite, restart, knock again and reconnect. After each, it compares who sees and who may change every conversation with a model, and it checks every round of an arrival. It has no revocations, floods or failed writes.

**What is left.** Any reader can remove a conversation that nobody has taken. A rule against that would stop nobody, since the same journalist may take it first, and the removal is in the activity log.
