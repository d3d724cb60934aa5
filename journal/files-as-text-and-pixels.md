# A file is sent as its text or its pixels

The code was added in 70b836e0.

## The problem

A line carries 71 bytes a round, or 8.5 KB an hour. A one-page DOCX of 8 KB holds 500 bytes of text, and the rest includes its author, its
comments and its deleted passages. A photograph has megabytes, and a location. So `internal/app/extract` makes a new file from what the old one
shows. The source must see exactly those bytes first, and a library that misbehaves must not stop the lines.

## PDF

The trial files were one memo in Latin, Cyrillic, Arabic, Hebrew, Chinese, Japanese and Devanagari, saved by LibreOffice 7.4 and printed by
Chromium, and three manuals from Debian's packages (75 pages; pdfTeX and Quartz). For the manuals the figure is the share of `pdftotext`'s words that came out.

| | manuals | the memo | adds | |
|---|---|---|---|---|
| `ledongthuc/pdf`, pure Go, with `GetPlainText` | 99.3%, 1.5% and 0.02%: pdfTeX's files lose every space | Arabic and Hebrew backwards, Devanagari with holes, and Chromium's CJK as garbage. All hidden text came out | 0.4 MB, 1 module | lost |
| `tsawler/tabula` | | | | not tried: we could not download it |
| `pdfcpu`, `unipdf`, `go-fitz` | | | | not tried: the first gives content streams and no text, the second is commercial, and the third is AGPL and needs C |
| PDFium's own text | | Right but for `Ltd Acme` inside Hebrew, mirrored brackets, lam-alef reversed, a break after each superscript, and spaces inside Chromium's Hindi. All hidden text came out | | lost |
| **PDFium's glyphs, with our layout** | 99.6%, 99.6% and 99.9%, mostly differing in hyphens and dot leaders | exact | 9.8 MB, 4 modules | chosen |

PDFium is C++, but it comes as WebAssembly, and wazero runs it without cgo, files or a network. The program stays one static Go binary. The cost is size, and a
6 MB blob that we do not build. Its module lacks the licences of what is in it, so `deploy/pdfium-notices.txt` has those of the usual PDFium build.

wazero's compiler takes 3.8 s on one core and under 3 s on two, and then a page takes about 40 ms. Its interpreter starts in 0.4 s, and takes 0.55 s for one drawing
of a page and its text. We kept only the compiler: a cache on disk would record that a PDF had been opened.

**Hidden text.** We first thought of testing for white ink, then for contrast in each character's box. The first misses black boxes and layers. The second takes a full stop,
whose box is all ink, for hidden. Drawing the page with and without its text handles every case with one rule. Our first version erased only the text objects that had a
character, and so missed the later glyphs of an Indic syllable. The same ink test now removes the false spaces in Hindi, which no rule about widths could: a real gap and a false one were both 3 points.
It does the same for Hebrew and Arabic with vowel marks, where the box that PDFium reports can be that of the mark alone.
Hidden text that lay over visible text still passed, until [files-tried](files-tried.md).

## Office formats

| format | choice | why |
|---|---|---|
| XLSX | Excelize: 3.0 MB, 6 modules | A cell stores a number and a format code, and that language is large. It does not report a column of width 0, so we read the layout ourselves |
| ODS, ODT, DOCX | `archive/zip` and `encoding/xml` | We know of no Go library that resolves styles, and hiding is done with styles. We did not run any |
| RTF | our own parser, with x/text's code pages (0.2 MB and their tables) | the same |
| pictures | the standard library, x/image and `bep/imagemeta`: 1.2 MB, 2 modules | The standard JPEG encoder writes no metadata at all |

Each figure is the growth of a stripped program that links only `net/http`. All licences are BSD, MIT or Apache 2.0, and FreeType's and the IJG's inside PDFium.
Together `deaddrop` grew from 15.9 to 31.3 MB, and starts in 17 ms instead of 8. The servers and the Go API link none of it. The libraries' initialisers do run in the messenger's process.

Headers and footers are dropped, because that is where a recipient's name goes. In a PDF they cannot be told from the text. A cell that begins like a formula gets an apostrophe,
but a hostile sender can leave that out, so the desk also saves such a table as `.txt`.

Each of our parsers was fuzzed for 25 to 40 s on two cores, which is 37,000 to 143,000 inputs. That found one fault, a character that was lost when it lay on a space.

## Limits that hold

`debug.SetMemoryLimit` is only advice, and a goroutine cannot be killed, so conversion runs in a child process.

- `RLIMIT_DATA` looked right, since Go's reservations are not writable. But Go maps its heap over them, and the test got a crash without the expected message.
  `RLIMIT_AS`, from the size at the start, gave the right error 30 times in 30. Windows has a job object, and macOS only a watchdog. Neither was run.
- A DOCX that expands to 300 MB is refused in 27 ms, by its stated sizes. Seven million empty paragraphs fitted in 32 MiB, and took 18 s and 1.1 GB, until tokens were counted too: now 1.2 s.
- 20,000 rows with one cell in the last column make Excelize fill in the rest. The memory limit stopped it after 7 s, and a PDF stream of 700 MB after 9 s, on two busy cores.
- A progressive JPEG of 48 million pixels needs 1.2 GB, which is why the limit is 1.5 GiB.

## Pictures

Twelve nature photographs from Debian's `mate-backgrounds`, at JPEG quality 50, with the times from `messenger.FileRounds` at 30 s a round:

| longer side | colour | grey |
|---|---|---|
| 320 | 4 to 9 KB, 0.5 to 1.1 h | 4 to 8 KB, 0.4 to 0.9 h |
| 640 | 11 to 27 KB, 1.3 to 3.2 h | 9 to 23 KB, 1.1 to 2.7 h |
| 1280 | 31 to 87 KB, 3.7 to 10.2 h | 24 to 71 KB, 2.8 to 8.3 h |

We expected grey to halve the time. It saves a fifth, so colour is the default. WebP or AVIF would be smaller, but the desk would have to open a more complex format; we did not measure them.
The manuals of 22 and 17 pages take 1.4 and 1.2 hours.

## The page keeps the bytes

The server answers a conversion with the result, and the page sends those bytes back. A token for a result on the server would need a cache with limits and a lifetime, and a
second conversion would rely on determinism alone. The price is that each crop uploads the picture again, over loopback.

Sending the original is off by default. It lets a newsroom check that a document is genuine, and gives away everything above.

## What each mark stands for

| mark | what it stands for | to send it |
|---|---|---|
| `[left out: may not be visible]` | Text that is blacked out, or that a shape, a picture, a merged cell, a row's height or a condition may hide. | If you can read it, save the file as PDF. |
| `[left out: cut off]` | The part of a cell for which its column is too narrow. | Widen the column, or let the cell wrap. |
| `[left out: value]` | A cell whose number format deaddrop does not understand. | Give it a plainer format. |
| `[left out: form field]` | A form's answers that cannot be read, such as a box that is shaded or filled in. The others are sent, with ☒ and ☐ for boxes. | Print the form to a PDF file, or send it as a picture. |
| `[left out: equation]` | An equation. | Type it on one line. |
| `[left out: object]` | A document's chart, a sheet's text box, an embedded file or anything unknown. | Save the file as PDF. |
| `[left out: scanned page]` | A page that is mostly a picture. | Send it as a picture. |
| `[struck out: …]`, `[may be struck out: …]` | Text with a line through it. The second depends on a sheet's condition, or its line may be a chart's. | |
| `[note 7 of the document]` | A footnote whose number depends on where a page ends. | Save the file as PDF. |
| � | A symbol that only its font can show. | Type it as a character. |

`[item 2]` stands for a list's letter in another alphabet, `[end of row]` ends a row of a nested table, and `¶` is a new line within a cell or a footnote. Raised and lowered text is written as in `10⁶`, `2^k` and `x_i`.
