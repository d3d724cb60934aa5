# Files, tried by someone who did not write them

## The trial

A source and a desk ran on `deaddrop-lab dev` with a period of 1 s, by command and in Chromium, in both languages, at 360 and 1,040 pixels. The files came from LibreOffice 7.4, Chromium, ImageMagick and Tesseract, with text in eight scripts.

- Eight files arrived once each, although each side was killed once on the way. The four that had been previewed were saved byte for byte, and so were two originals.
- Names with a path, markup, an escape code, a direction override or `CON` arrived harmless. SVG, HTML and 256 KiB of compressed zeros were saved as `.bin`, and a table with formulas as `.txt`.
- A contact that sent files of two bytes was refused at its limit, and its sender was told.
- A second journalist got nothing of a restricted conversation from the list, a search, the messages, a download or a backup.
- Notes, declining several requests, cancelling, refusing, a disappearing file, restoring and `wipe` worked. So did a store and a backup of the first release.
- Under `strace`, converting an XLSX and a PDF opened no file for writing but the preview.
- Of 93 variants of a text and a CSV file, six were refused with their cause: control characters, or an empty file. The others are sent as they were written.

Two small faults were fixed. `export --files` wrote through a link to an empty file, and stopped at the first file that it could not save. And an original was not searched for the passphrase.

## Hidden text

Most of the faults were here. Each of these was sent, although no reader of the file sees it.

| format | what was kept |
|---|---|
| PDF | text that was painted over and retyped, or blacked out under a label; white text over black; squeezed text; and every word of a page that was mostly invisible text, even under a black box |
| XLSX | cells under a merged one; white runs within a cell; a white number format; and all white text of a sheet that had conditional formatting anywhere |
| ODS | very narrow rows and columns; a white number format; cells that a protected sheet hides |
| DOCX, ODT | white text in a frame or a shape; squeezed and transparent text; tiny Arabic or Chinese, which have sizes of their own |
| ODT | sizes in per cent; a section with a condition; a line's title |
| RTF | white text in a plain cell, if another cell of the row was shaded; squeezed and tiny text as above |

**Overlapping text in a PDF** passed because one drawing held all the text, so a hidden glyph seemed to have its neighbour's ink. The two texts came out shuffled together.
Comparing a glyph's colour with its background would miss painted-over text, and one drawing for each object would cost thousands a page, because Chromium makes each glyph an object.
So runs that overlap are sorted into layers in which none touches another, and each layer is drawn alone. Most pages need none. Our first thresholds let "i" and "t" through, and took two glyphs with one origin for one object.

**A recognised scan** keeps a word only if the picture under it has contrast. The first version lost one "a" among 304 words from Tesseract, so a short word on light paper gets a wider box. That page and three manuals (75 pages) now give the same text as before.

### What remains

Whether a shape covers text depends on a layout of the page, and we have none. Nor do we evaluate tables' styles, conditional formatting or most colours of a theme.
Dropping all white text there would lose the headings of ordinary tables. So the text is kept, and a note quotes it or says that a shape may cover something. A picture that covers text gets no note.
Those were later fixed as [bug 219](bugs/bug-219-text-under-a-shape.md). In a PDF, a text with a shadow can repeat a ligature, as in "offiffice".

## Time

`send --preview` was timed once for each file, on two cores of a busy machine, before any change.

| file | seconds |
|---|--:|
| 35,000 words as DOCX, ODT or RTF | 0.6 to 0.8 |
| 6,000 rows as CSV, ODS or XLSX | 0.7 to 1.2 |
| pictures of up to 12 million pixels | 0.2 to 1.1 |
| a PDF of one page | 4.2 |
| the 35,000 words as PDF | 7.6 |

In a profile of the long PDF, blending opaque pages onto white took 1.0 s, which was more than PDFium's own 0.8 s. They are now copied. Two manuals then took 1.1 and 0.9 s in place of 2.0 s each, without the start, in one run each.
Compiling PDFium still takes 3 s of processor time for every PDF. Only a cache on the disk would remove that.

## The changed tests

- `TestARemovedLinesDummyIsNotSavedAgain` is as strict: it fails if an erased dummy can be saved.
- `TestACancelledTextLeavesTheStore` was not. It passed when deleting left the body in the store, because each search reopened the store, and that sweeps. It now looks for all forms at once, and fails on that fault.
- `edgePair` waits for the same text in `Messages`, which starts no lifetime either.
- The deleted test of an upgrade is back, with `confirmedByHello`. Commit 4cd39cd writes that state, and the first release keeps it until both sides have talked. The same holds for `UnconfirmedTip`, whose loss would show a tip twice.
- `Contact.Last` breaks nothing that the first release's documents show. Their example reads the user's own message, `inbox` fills `last` from the messages that it prints, and the changelog has the step.
- The PDF test of a recognised scan had no picture under its words, and now has one. It wants the same text, and two planted lines left out.
