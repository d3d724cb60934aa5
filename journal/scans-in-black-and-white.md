# Scans in black and white

The rules under "Which pictures" lost evidence, and [were replaced](scans-checked-mark-by-mark.md). The threshold and the format remain.

## The problem

A file moves at 71 bytes a round. An A4 page in 11-point type was [illegible](bugs/bug-445-a-scan-is-illegible.md) as the default JPEG, and a legible one took 16 hours or more. The aim was that Tesseract reads 43 of the 45 five-digit amounts on a full page, in no more than the 556 rounds (4 h 38 min) that the program estimated for the illegible picture in the first trial.

## Size and threshold

The page was rendered at 300 dpi by `pdftoppm`. Rounds are from `convo.PackFile`. With the fonts of this trial, the medium JPEG had 45 KB and took 641 rounds, and the large one had 175 KB.

| longer side of a PNG of one bit a pixel | bytes | rounds | amounts read |
|---|---|---|---|
| 1,280 | 31,405 | 443 | 45 |
| **1,440** | 36,553 | about 516 | 45 |
| 1,600 | 41,856 | 591 | 45 |
| 2,000 | 56,645 | 799 | 45 |

We chose the largest that fits the time, for the sake of smaller print. With the first renewal of the keys, the program estimates 552 rounds for it. A pixel is black below a share of the paper's local brightness. These pages, all simulated, chose that share. They were not kept apart for a test, and no real scanner or camera was tried.

| amounts read at 1,440 pixels | 0.70 | **0.72** | 0.75 |
|---|---|---|---|
| 11 points, from 300 dpi | 45 | 45 | 45 |
| 11 points, from 150 dpi | 44 | 45 | 45 |
| 9 points | 42 | 43 | 45 |
| 8 points | 39 | 42 | 41 |
| skewed, with noise | 44 | 45 | 45 |
| skewed, blurred and unevenly lit | 45 | 45 | 32 |
| faded ink | 35 | 40 | 43 |

## Format

| lossless format, of the same pixels | clean page | blurred page | |
|---|---|---|---|
| **PNG** | 36,553 | 39,949 | Go's standard library writes it, every browser previews it, and the protocol already has its type. |
| TIFF with CCITT Group 4 (libtiff) | 37,716 | 36,186 | It is no smaller, and Chromium does not show it. |
| JBIG (jbigkit) | 22,819 | 25,733 | It is over a third smaller, but jbigkit is C under the GPL, and neither a browser nor an ordinary viewer opens it. |

JBIG2's symbol matching can change digits, so it was not tried. We guessed that an uncompressed PNG would shrink better under the messenger's own compression. It took 2,076 rounds instead of 443.

## Which pictures

A threshold can bring out what could hardly be seen, such as print under a grey marker, and it ruins a photograph. Both have black meeting white where the picture itself has little contrast. So one such pixel is enough to withhold black and white. It is also withheld if over 0.5% of the picture is shades or pale print that would be lost, or if the picture has under 1,440 pixels. A picture that is mostly paper with fine marks then goes as the large JPEG.

Of the 14 JPEG files that we took from Debian's `mate-backgrounds`, each had over 1,600 such pixels, and none of the eight pages had any. All 14 stay medium JPEGs. A first rule took two bright ones for text, and gave them the large size.

## What is left

- Light text on a dark ground is not recognised. The command line then says that it has reduced the picture.
- A few pale marks, such as a note in pencil, can vanish. The sender is told to check the preview.
- The JPEGs are now made from the picture of 1,440 pixels, so that a huge one is scaled only once. The large one is therefore slightly softer.
