# Bug 242: `save`, and an export that failed, erased disappearing messages that were never shown

**Found by** an independent test of the messenger and its store.

**How it showed.** A text and then a file arrived with a lifetime of 5 s. After `save` of the file, or an `export --files` that failed, the text was gone unseen. Its sender had been told *delivered*.

**Cause.** Reading a file moved the conversation's one mark of what has been shown, and the commands read it before they had written or printed anything.

**Fix.** The commands read without marking (`PeekFile`), and mark once they have succeeded. A file has a mark of its own (`Log.ShownAlone`). Since a lifetime starts after a save, that must be durable: `save` now also syncs a file that existed and was empty, and new folders of exports, stores and `client.FileStore` are synced in their parents.

**Tests.** `messenger.TestReadingAFileStartsOnlyItsOwnLifetime` and `commands.TestNetworkScripts/files` fail without the fix. The missing syncs come from reading the code, and no power cut has shown them.

**Cost.** The Go API has two more methods, and a conversation's record one optional field.
