# Bug 1211: a draft over 256 KiB was silently not saved, and an error outlasted its text

**Fixed.**

**Found by** an independent tester, a model, in Chromium.

**How it showed.** A very long text in the composer was gone after a reload or a lock, with no warning. The composer's error also stayed after its text had been replaced.

**Cause.** The page took any refusal of a save as the end of the matter, and forgot that the draft was unsaved. Only a send or a change of conversation cleared the error.

**Fix.** A refused draft stays unsaved, whatever the reason. So it outlasts a lock, and the browser asks before it leaves a long one. The composer, the tip and the note show the server's reason. Typing clears the composer's error.

**Tests.** `web.TestADraftThatIsTooLongToKeepSaysSoAndOutlastsALock` and `TestTheComposersErrorGoesWithItsText`.

**Cost.** None. The server still keeps no text over 256 KiB, which is far more than a message can hold.

**Verdict.** An independent tester, a model, read the change and its tests, and found no fault. The tester did not try such a draft on the real programs.
