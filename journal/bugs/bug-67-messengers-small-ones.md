# Bug 67, in the messenger's commands: usage errors, exports, and a sentence for sources

**Found by** the independent reviews of security, of the recorded defects, of the page and hostile peers and of the messenger at commit 4cd39cd.

**How it showed.** With `--json`, a mistyped flag or a missing argument printed no JSON and exited with status 80, although docs/scripts.md promises an object and status 1. `deaddrop export` wrote a bare "cancelled" for a message that may have arrived, and a bare "delivered" for one that a restore may have lost. docs/sources.md said that an uncollected tip is sent again once the newsroom answers, but a newsroom that missed the knock never does.

**Cause.** The argument parser exited by itself, before any command ran. The export printed only the name of the state.

**Fix.** If the arguments do not parse and include `--json`, the error is printed like any other. The export states each doubt as `inbox` does. The guide tells the source to knock again.

**Tests.** `test/commands/testdata/store.txt` and `appcmd.TestAnExportKeepsEveryDoubt`.

**Cost.** None. Without `--json`, a usage error still exits with status 80.
