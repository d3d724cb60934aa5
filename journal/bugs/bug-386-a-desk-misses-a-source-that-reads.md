# Bug 386: A desk said that a source which read its answers had not come back

**Found by** An independent test of the clients. It came from the fix of bug 283.

**How it showed.** A day after accepting a tip on a line, a listed desk warned that the source had not come back, and that another copy might have answered. The source was online, and had both answers.

**Cause.** The warning assumed that a source which is online visits its mailbox.

**Fix.** It is no longer given for a source that has a row.

**Tests.** `messenger.TestADeskDoesNotMissASourceThatOnlyReads`.

**Cost.** A desk whose folder is put back by hand to before it accepted a source gets no such warning either, although its answers then cannot be read. It cannot tell that from a source that only reads. `deaddrop restore` gives a notice of its own.
