# Faint detail in scans

## The problem

[Checking a scan mark by mark](scans-checked-mark-by-mark.md) kept every mark of 10 levels of contrast, out of 255. That saved stamps and pencil lines, but it also sent [print under correction tape](bugs/bug-940-print-under-correction-tape.md) and [smeared tracking dots](bugs/bug-938-tracking-dots-in-a-jpeg.md). What a source may overlook must not be sent, and what a person plainly sees must not be lost in silence.

## Options

| | |
|---|---|
| A higher threshold for all marks | Not built. A stamp of 25 levels is easier to see than small print of 30. |
| Recognising the tape | Not built. White tape on white paper has no edge, and the back of a sheet has no tape. |
| Erasing faint letters in silence | Not built. A faint note in pencil has the same pixels. |
| A grey bar in their place | Not built. It gives away the length of a name, and the source is never asked. |
| **Judging by size and contrast, and refusing in doubt** | It costs a choice of size on some pages. |

## The rules

The eye needs more contrast for fine detail than for a large shape, and least sees fine detail in yellow. Contrast is measured against the local ground, by a black top-hat, so the same rules hold on paper, tape and markers.

| a mark | is |
|---|---|
| of 40 levels or more | kept |
| an area, a straight line, or taller than three typical letters | kept, unless it is as faint as erased letters beside it |
| shaped like a letter, with 20 to 40 levels | erased, and the picture is refused until the source chooses a size |
| the same, but fainter or under a marker | erased |
| thin and yellow, and not in or beside a long or dark stroke | erased, with a refusal if it may have been writing |

Over 100 faint letters are taken for the back of the sheet. Then equally faint detail is erased all over the page, because between the lines only slivers of it show. They may also be [pencil on the front](bugs/bug-1280-pencil-taken-for-the-back.md), so the source must choose a size if they are noticeable. The page's file name then tells the recipient. If over 100 letters of 40 levels would remain, no page is offered. A page that would have to go as a JPEG is refused if it has faint letters and no photograph, or a few noticeable ones on its paper. [Bug 1202](bugs/bug-1202-ordinary-scans-refused.md) has the reasons.

## Measurements

These are A4 pages in 10 points, with blur and noise, saved as JPEG. The pixels are those that differ from their ground in what is sent.

| page | pixels before | pixels now | refused |
|---|--:|--:|---|
| about 900 dots of 0.35 mm, at 150 dpi and quality 88 | 2,250 | 0 | no |
| the same at quality 60 | 4,250 | 0 | no |
| dots of 0.45 mm, at quality 75 | 7,221 | 0 | no |
| a name of 15 levels under tape | 499 | 0 | no |
| a name of 30 levels under tape | 811 | 0 | yes |
| a name of 35 levels under a marker in grey 200 | 820 | 0 | no |
| a note of 65 levels | 888 | 888 | no |
| stamps of 15 levels, in 24 and 36 points | 2,005 | 2,005 | no |

A page whose back shows with about 20 levels went from 91 KB to 31 KB. Eight plain pages, with noise of up to 10 levels and qualities down to 30, were not refused, and none grew.

All of these pages were drawn by programs, and the rules were adjusted on them. The levels of 20 and 40 are judgements, and were not tested on people. No real scan was tried, so we do not know how often dirt or a thin sheet causes a refusal.

## What failed

- With one narrow top-hat, the hairlines of a stamp in a serif font were taken for letters, and erased. Shapes are now found with a wide one, and only what the narrow one finds is erased.
- A bounding box took the pieces of a slanted line between two rows of print for letters. The minor axis does not.
- JPEG's ripples joined letters into marks that were tall enough to be kept. A mark is now measured at half of its depth.
- Painting with the closing alone left blots in the shape of words.
- Telling smeared dots from strokes by the strength of their yellow either kept over 2,000 pixels of dots on cream paper, or refused gold print.
- Painting over a dot on a stamp left a hole where it had been. There, only the yellow is taken out.
