# Watching a desk

**The problem.** A desk that is off for a day loses tips, and a monitor could only run `deaddrop status` as the desk's user.

## The health address

`deaddrop serve --health` gives one bit, the `Working` that `deaddrop status` decides, as `/healthz` and as one gauge. It needs no secret, so it has no state, warning or count, and starts ten requests a second at most.

We rejected two paths on the page's own port. They would need no flag, but every journalist's tunnel reaches that port, a probe of it is promised a plain 404, and systemd would start a stopped desk at each scrape.
The cost of a second port is that systemd does not hold it. Another user of the machine could take it while the desk is down, and answer falsely. The desk then starts without it, since that user must not be able to keep it down. The socket unit has [since](bugs/bug-1213-the-desks-ports-can-be-taken.md) come to hold it.

The alert has a file of its own. In `alerts.yml` it would fire at every operator, and `DeaddropNoMetrics` at every newsroom.

## The activity log

**The problem.** A journalist could remove a conversation, or export it, and the owner saw no trace.

| choice | why | rejected |
|---|---|---|
| One entry for each person and day, with counts | Repeating an action only raises a number, so a journalist can push nothing out. The limit of 6,432 entries holds 201 people for 32 days, and a full log drops the new entry. | A ring of events, which a loop of harmless actions empties. A quota for each journalist, which would let them hide their own later actions. |
| No conversation, and no time of day | The log outlives what was removed, and is in every backup. | A contact's ID, which would tie an entry to an earlier copy of the store. |
| It is written after the action, and again until that works | Declining frees a full store, and revoking must work on a full disk. The cost is that a crash between the two writes loses the entry. | Writing first, which would either block those actions or blame someone for one that failed. |
| The page and the command report an export | The desk cannot tell an export from reading. So the log is a record among colleagues, and does not catch a journalist who copies by script. | Logging every read, which would show when each journalist reacted to a message. |

The log is a new record, so the store's format is unchanged. It is written only when a user acts, and when a day expires by the confirmed clock. No line reads it or waits for it.
