# Bug 23: the page could neither save nor restore a flooded desk's backup

**Found by** the independent review of the page and hostile peers at commit 4cd39cd.

**How it showed.** With about 200 MB of records, which anybody can cause with 36,000 long tips, *Save the backup* said that deaddrop had stopped. Restoring a good backup said "This file is not a deaddrop backup."

**Cause.** A backup travelled as base64 inside JSON. At 512 MiB, that is longer than the longest string that Chromium allows.

**Fix.** `api/backup` answers with the file's bytes, and `api/restore` takes them after its JSON object. The command `backup` reads the same bytes. The server refuses to hand out a backup that is too large to restore.
A file that the browser cannot take or send gives an error of its own, and no longer stops the page.

**Tests.** `web.TestAFloodedDeskCanBeBackedUpFromItsPage` and `TestAFloodedDesksBackupCanBeRestoredFromThePage`.

**Cost.** The local API changed, and the format of a backup did not. After an upgrade, restart a running chat or desk before `deaddrop backup`, which otherwise says to do so.
