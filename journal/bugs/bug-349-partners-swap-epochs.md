# Bug 349: a late result made the partners change places in their first turn

**Found by** the random histories of rows and posts, once they had repeated knocks and borrowed lines.

**How it showed.** With no restore, a source went back to epoch 0 just as its desk moved to epoch 1. The line was then parked, and the source could open no more rows.

**Cause.** The guest's result was three rounds late, so it still visited epoch 0. The host looked there, and took it for a restored partner.

**Fix.** The host does not look back within 64 rounds of hearing the guest, which is the most results that a line can await.

**Tests.** `convo.TestALateResultAtTheDeskDoesNotUndoTheFirstTurn`.

**Cost.** A guest that restores a backup from before the first turn is found up to 64 rounds after it was last heard, and not within a few.

**An attempt that failed.** Looking back only after hearing the guest in an odd and an even round stranded a guest that was restored from the turn's last step.
