# Bug 302: a PDF's lone cells, drop capitals and slashes were misread

**Found by** a second independent test of converted files.

**How it showed.** `EUR 900`, alone in its row, moved to the first column. The line beside a drop capital was sent as raised text. A word that was struck out with slashes stood.

**Cause.** A lone cell with letters counted as prose, any larger letter could be the base of raised text, and only a drawn line counted as striking out.

**Fix.** A lone cell takes its column. A capital of over twice the size is no base. A run of / or X over other glyphs strikes them out.

**Tests.** `extract.TestAPDFKeepsItsMeaning`.

**Cost.** None is known.
