# Users' text: what is kept, removed and refused

The code was added in a93c3972 and f2c81cb4.

## The problem

One function, `convo.Clean`, dropped every control character and direction mark, at both ends, and told nobody. Scripts that used the first release as its users would showed five kinds of harm.

- A telephone number in an Arabic sentence was shown with its groups in reverse order.
- A Russian tip in UTF-16 without a byte order mark is valid UTF-8. It lost every other byte, and was sent as garbage.
- Zero-width characters, an RTF file's author and the source's own passphrase all reached the desk.
- An invitation with a full stop after it was called mistyped.
- A search for "cadiz" did not find "Cádiz".

`internal/protocol/plaintext` now holds all the rules. It adds `golang.org/x/text`, which is the sixteenth module in the messenger, and the last that `docs/imports_test.go` allows.
Unless a number is given, the options that lost were only reasoned about.

## Invisible characters

| option | why not, or why |
|---|---|
| Remove them all. | It misspells Persian, Sinhala and Khmer, breaks emoji apart, and reverses the telephone number again. |
| Refuse a text that has any. | The user cannot see what to remove. |
| Allow a fixed list, such as the two joiners. | Two characters are enough to write any watermark in binary, in an English text too. |
| **Judge each run by its visible neighbours.** | A joiner survives only between emoji, or beside a script that joins. Direction marks survive only in a text with right-to-left characters. Only the three flags that exist keep their tags. |

The count is stored with the message, so the page, `--json` and the Go API report the same number. The receiver removes only what is unsafe to show, so the sender's rules can change without a new protocol version.

We first meant to drop both overrides. But address books wrap a copied number in the left-to-right override, and Arabic-Indic digits need it, so only the right-to-left one goes.
Our first rule also dropped any mark between two letters of one direction. That was wrong: a mark between two Latin names in an Arabic sentence decides their order. A mark is now dropped only if those letters have its direction or the line's.

**What remains.** A watermark can still use the characters that are kept, at a few bits in each place, as well as no-break spaces, doubled or trailing spaces, look-alike letters and wording. The guide for sources says so.

## Documents and files

A file is decoded by one call, which follows a byte order mark. We do not guess at other encodings, because a wrong guess changes the text silently. Invalid UTF-8 and control characters are refused, with the cause.

A document's source is known by how it begins. `http.DetectContentType` would call any message that begins with `<b>` or `<p>` a document, and does not know RTF or e-mail, so we list the signatures.
Extracting a document's words would need a parser for each format, and would have to decide about hidden and deleted text.

We saved each kind of file again in the ways that editors, mail and Windows do.

| file | variants | same result | the others |
|---|---|---|---|
| a message; a tip | 22 each | 16 | 3 keep spaces as they were typed, and 3 are refused: colour codes, a NUL, and an empty file |
| a card; an invitation | 10 each | 9 | an empty file, which was called mistyped, and is now called empty |
| a passphrase | 22 | 12 | 7 are other passphrases, and 3 are refused as a message is |
| a network's configuration | 31 | 16 | 9 change what was signed, 5 break the format's grammar, and 1 is empty |

## Cards and invitations

White space inside one must be ignored, because mail wraps lines, so the words after it look like more base32. The format has no length and no end mark, and adding one would need a new version.
But it has a checksum, so the reader tries each length with one running hash. Refusing 2 MB of letters takes 0.4 s, where any command takes 0.2 s. Two different invitations in one text are refused, and not guessed between.

## The passphrase in a text

Running Argon2id on the text would find only a text that is exactly the passphrase. The messenger instead keeps the passphrase's length and a seeded hash in memory, and tries each window of the text, ignoring case, accents and separators.
Someone who reads that memory could guess the passphrase faster than against Argon2id, but has the store's key already.
A journalist's messages are not checked, because the refusal would let them test thousands of guesses at the owner's passphrase in one request.

## Search

Text is folded one character at a time, so that a match can be traced back for its excerpt. The first version searched English at 137 MB/s, but Russian at 13 and Chinese at 17. With a cache of each character's folding, they take 125, 150 and 193 MB/s (`BenchmarkSearch`, one run each).

## Repeated commands

A repeated `send` could succeed without sending, but then someone who meant to say "yes" twice would lose a message without knowing. So it fails, and names `--again`.
A repeated `invite Bob > invitation.txt` has already emptied the file, so it prints the same invitation again. Both checks run in the chat under one lock, so two commands at once cannot both pass.

## The page

Locking emptied the page's model before the delayed save had read the draft from it. In the browser test, the first release lost the whole draft. Unsaved drafts now have a queue of their own, which is flushed before the lock,
or after the unlock if another tab locked first. Letting a locked server accept drafts was simpler, but anyone at the locked page could then have replaced them.

A tab that was closed or reloaded within 0.4 s of a keystroke still lost it. Only the last option was built.

| option | why not |
|---|---|
| Save at each keystroke | A journalist's tunnel would show the rhythm of typing. |
| Keep the text in the browser's storage or history | It could reach the disk. |
| Save as usual when the page closes | There is no time to check that the port has not changed hands. |
| Always ask before leaving | That only warns. |
| **Send one sealed request of a fixed size as the page closes** | Chosen. The key is the server's proof, which whoever takes the port lacks. The tunnel shows only that a page closed with something unsaved. |

The browser encrypts asynchronously, so the page seals after each keystroke. The request can overtake a save or a send, so the server ignores that draft's later saves, and takes out what was sent.
Browsers let a closing page send 64 KiB. With over 60,000 bytes unsaved, the page asks before it leaves. A browser that crashes still loses 0.4 s, and so does a page that is closed after another tab has locked it. We tested only Chromium.
