# Bug 357: a PDF's words, cells and amounts left their places

**Open in part,** as a case of [bug 219](bug-219-text-under-a-shape.md). A cell that is painted after its table stays there if the rest of its row is one long text, or if no other row shows the columns. It cannot be told from a caption beside prose. A heading or list that is painted late also stays there if the lines around it are too short to show its column.

**Found by** an independent test of conversion, with files that LibreOffice 7.4 and Chromium saved.

**How it showed.** "We did not approve it" became "We did approve it", with "not" at the end of the page. Wrapped cells from Calc went there too. After a cell of six lines, or beside a diagonal watermark, amounts changed their column.

**Cause.** Text was sent in the order of painting. A table ended at any jump of 5 ems, and a slanted letter could join a level line.

**Fix.** `order.go` joins each piece to the line that it touches, and returns lines to a gap in their own column. `order_cells.go` returns a cell to its row as a whole, if another row shows that there is a table. Everything else keeps the order of painting. A table goes on anywhere within its height, and slanted text is a line of its own, in no column.

**Tests.** `extract.TestAPDFIsReadByPositionAndNotByItsOrderOfPainting`.

**Cost.** A row with wrapped cells takes several lines, as it does on the page. The table's rules are not read, so nothing says where such a row ends.

**What failed first.** The first version missed words in justified lines and in a typewriter's font, whose spaces are wider. It also took two tall cells side by side for columns of prose.

**What the fix broke.** It first put every line at its height, unless three lines in a row stood beside another column. A second test showed that this spliced a short column, a caption or an address into its neighbour, and that a centred cell's first lines seemed to belong to the row above. The order of painting is now the default again, and a cell always begins in its row's first line. The test has a sample of each.
