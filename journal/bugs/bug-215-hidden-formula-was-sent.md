# Bug 215: cells that a format or a tint hid were sent

**Found by** an independent test of converted files.

**How it showed.** A formula's text or a Boolean in the format `;;;` was sent. So was a cell whose font and fill had the same tint of a theme's colour.

**Cause.** Excelize applied no format to those types of cell, and a tinted colour counted as unknown, and so as visible.

**Fix.** `sectionFor` chooses the format's section for every type of cell, and tints are applied.

**Tests.** `extract.TestAFormatHidesEveryTypeOfCell` and `extract.TestTextOnItsOwnColourIsLeftOut`.

**Cost.** None is known.
