# Bug 85: two `inbox --new` that overlapped both printed a message

**Found by** a tester of the clients, on the real programs.


**How it showed.** While a chat ran, two `deaddrop inbox --new --wait` waited on one store. Both printed each message that arrived, five times in five.

**Cause.** Since [bug 17](bug-17-inbox-new.md), the command marks messages only after it has printed them. Without a chat, the store's lock keeps a second command out meanwhile. Through a chat, nothing did.

**Fix.** The command locks the empty file `chat-reader.lock`, reads the state again, and keeps the lock until it has marked what it printed. If the other command has taken the message, it goes on waiting.
The file goes with the lock, or with the chat's address if the command was killed.

**Test.** `appcmd.TestTwoInboxesThatOverlapPrintAMessageOnce`.

**Cost.** A command fails after 10 s if another is stuck in printing. If the file cannot be made, as on a full disk, the command says so and prints without the lock.
