# Bug 440: `dev` did not print its messengers' passphrase

**Found by** an independent test of the web page in Chromium.

**How it showed.** Whoever pressed the padlock in a trial network could not unlock it without reading the source code.

**Cause.** `dev` opens both stores itself, so nothing else needed the passphrase.

**Fix.** It prints the passphrase under the two addresses.

**Tests.** `dev.txt` among the scripts of `test/commands`, which was only run with the fix.

**Cost.** None.
