# Bug 121: `inbox "" --new` marked every contact's messages as read

**Found by** a tester of the clients, as a lead.

**How it showed.** A script ran `deaddrop inbox "$WHO" --new` with the variable unset. The command printed the unread messages of every contact and marked them, so the scripts that waited for those contacts never saw them.

**Cause.** An empty argument counted as an absent one, as in [bug 95](bug-95-empty-flags.md).

**Fix.** An empty contact is refused.

**Test.** `commands.TestScripts/store`.

**Cost.** A script that wants every contact must leave the argument out.
