# Bug 49: a stranger could write terminal escapes into the operator's commands

**Found by** the independent review of security at commit 4cd39cd.

**How it showed.** Someone on the path to a node answered with a self-signed certificate that had escapes in a DNS name. `status` cleared the screen, and showed the stranger's text.

**Cause.** crypto/x509 quotes those names in its error as they are. `status` and `doctor` printed the error, and so did `renew`, `revoke` and `publish`.

**Fix.** `rpc.Printable` replaces every character that is not printable. Package survey applies it to each error and to a node's own words, and package configsync to the errors of a publication.

**Test.** `status.TestStatusPrintsNoControlCharacterFromAStranger`. The fix costs nothing.
