# Scans are checked mark by mark

## The problem

[Black and white](scans-in-black-and-white.md) was chosen by counting pixels, and nothing looked at the result. So [a highlight became a black bar](bugs/bug-930-highlight-turns-black.md), [a stamp vanished](bugs/bug-931-stamp-vanishes.md), and [the size ignored the print](bugs/bug-933-scan-size-ignores-print.md). But black and white also protects a source, because it erases tracking dots and faint print under a marker. A faithful form must not bring those back.

## Options

| | a plain page | a page with five shaded areas, two stamps and pencil | |
|---|--:|--:|---|
| Tighter limits on the counts | 35 KB | | Not built. A pencil line over one word has fewer pixels than the noise of a plain scan. |
| The large JPEG on any doubt | 35 KB, or about 155 KB in doubt | 116 KB | One speck would make 4.5 hours into 20, so the check would have to be lax. It also kept print under a dark marker, in 57 to 91 levels of grey. |
| **A PNG in which only the doubtful marks have colours** | 35 KB | 57 KB | A doubt about one word costs 6 KB, because the file then has four bits a pixel. |

A wrong guess is nearly harmless in the third, so its check can be strict.

## The rules

1. A *mark* is a connected set of pixels that differ from the paper's median colour by 10 levels more than its grain.
2. Black and white gets a pixel wrong if it turns a colour, or the inside of a grey area, black. It also does if it turns a pixel white that is darker than is usual on this page at that distance from ink. So blur and JPEG's ringing need no settings.
3. A mark with 8 wrong pixels keeps its colours, and so does a speck beside it, which may be a decimal point. If the print is coarse or faded, every mark keeps its shades.
4. An area without strong edges gets its mean colour, and whatever is darker than 30% is black. That erases faint print under a marker. [A dark ground](bugs/bug-937-print-under-a-coloured-marker.md) loses all its dark print, and [faint letters and yellow specks](faint-detail-in-scans.md) are removed first of all.
5. If that would flatten the shades of 0.5% of the picture, or if it has a photograph, it goes as the large JPEG, with its dark markers blackened.
6. If a typical letter would have under 6.4 pixels, the page gets enough for 7.5. If no form within 256 KiB gives it 5.7, or all that the picture has, the picture is refused.

## Measurements

Tesseract read 45 amounts in each original. The font is Liberation Serif, which has the widths of Times.

| A4 page | bytes before | bytes now | amounts before | amounts now |
|---|--:|--:|--:|--:|
| 11 points, 300 dpi | 31,504 | 31,504 | 45 | 45 |
| 10 points, 150 dpi | 28,564 | 28,564 | 45 | 45 |
| 9 points, 300 dpi | 24,640 | 31,872 | 45 | 45 |
| 8 points, 300 dpi | 21,131 | 33,447 | 40 | 45 |
| 8 points, 150 dpi | 22,287 | 26,652 | 43 | 44 |
| 11 points, blurred by 2 pixels | 32,225 | 40,158 | 44 | 44 |
| 11 points, grey ink | 27,952 | 75,079 | 41 | 45 |
| 11 points, grey and blurred | 27,565 | 113,187 | 41 | 45 |

Four plain pages in a larger font have exactly the same length as before. Three with skew, noise, uneven light or JPEG's artefacts grew by 2 to 15 bytes. The 16 JPEG files of Debian's `mate-backgrounds` are still medium JPEGs of the same length. The seeded tests passed on 36 pages (`-pages 36`), and CI draws six. Converting a page takes about 1.1 s, where it took 0.6 s.

All of these pages were drawn by programs, and the rules were adjusted on them. No real scanner or camera was tried.

## What failed

- Withholding the PNG for a single weak edge, as before, refused two tall pages whose highlight lay near the threshold. Rule 4 now makes such an edge harmless, and 100 of them mean a photograph.
- Allowing paper of any colour took a meadow and a plank for text. On coloured or dark paper, strong edges must now outnumber weak ones twentyfold.
- Deciding mark by mark on faded print left a mixture of black and grey letters, in which Tesseract read 23 amounts. So faded print keeps all its shades.
- Demanding 7.25 pixels of every letter enlarged plain pages in 10 and 11 points, and gained no amount.
- Tesseract often took the slashed zero of the test's font for a 6 or an 8 in black and white: 10 of 119 amounts on one page. The test's amounts now have no zero, so a font with such fine detail is not covered.

## What is left

- Contrast alone tells a light marker from a highlight. Print that has 40 levels of it is sent as it looks. Fainter print or pencil inside a highlight is erased. The source's own black box is the safe way to hide something.
- A mark within the paper's grain is lost, such as a watermark of 5% grey in a noisy scan.
- The middle of a large pale area can be taken for paper, and arrives white inside a border of its colour.
