# Bug 86: `send` silently changed an argument that was not UTF-8

**Found by** a tester of the clients, on the real programs.


**How it showed.** From a terminal in Windows-1252, `deaddrop send Bob 'Pagaron 500€ a Muñoz' --wait 60s` said *delivered*. The partner got replacement characters for `€` and `ñ`. `deaddrop backup` likewise wrote to another file than the one named.

**Cause.** The argument parser replaces invalid bytes in every string, before the command's own check sees them.

**Fix.** All three programs refuse an argument that is not UTF-8. The error gives its number, and not its text. The same goes for a variable that stands in for a flag, such as `DEADDROP_STORE`, which the first fix missed.

**Test.** `commands.TestScripts/store`.

**Cost.** A file whose name is not UTF-8 must be renamed before it can be an argument. It could not be opened before either. A store that was made with such a `--store` is in a folder whose name has the replacement characters, and must be named that way.
