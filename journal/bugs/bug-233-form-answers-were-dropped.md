# Bug 233: the answers in a form were dropped

**Found by** an independent test of converted files.

**How it showed.** Two forms with opposite ticks were sent as the same text.

**Cause.** The readers ignored a field's data.

**Fix.** DOCX and ODT give ☒, ☐ and the chosen entry. Other controls, and the fields of RTF and PDF, leave a mark.

**Tests.** `extract.TestAFormKeepsItsAnswers` and `extract.TestAPDFKeepsItsMeaning`.

**Cost.** None is known.
