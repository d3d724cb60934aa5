# Bug 14: `deaddrop passphrase` set a passphrase that the user did not have

**Found by** the independent review of the messenger at commit 4cd39cd.

**How it showed.** With a new passphrase that was not UTF-8, such as a Latin-1 file with "ñ", the command reported success. Afterwards neither passphrase opened the store. `init` accepted such bytes, and `backup` then refused them.

**Cause.** The commands pass passphrases to the messenger as JSON strings. Encoding replaces each invalid byte with U+FFFD.

**Fix.** A new passphrase must be UTF-8, so that it can also be typed on the page, and the command checks that before encoding it. An existing passphrase travels as bytes, so an older store works with every command. A store that the bug has already hit opens with the passphrase in which each invalid byte is replaced by U+FFFD.

**Tests.** `appcmd.TestAChangedPassphraseOpensTheStore` and `appcmd.TestAnOlderStoreKeepsAPassphraseThatIsNotUTF8`.

**A review found** the same loss with valid UTF-8. Some Windows programs begin a UTF-8 file with a byte order mark, which became part of the passphrase. Once the file was deleted, typing the passphrase did not open the store.
So did a carriage return in `DEADDROP_PASSPHRASE`, the zero bytes of UTF-16, and spaces that a web page had made nonbreaking. A new passphrase may now have no invisible character (`appcmd.TestANewPassphraseCanBeTyped`).
Removing them would have locked out the stores that have one already. Passphrases are still not normalised, so "ñ" as one character differs from "n" with a combining tilde.

**Cost.** `init` and `passphrase` refuse a file of random bytes. Encode those as base64 first.
