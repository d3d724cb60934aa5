# Bug 872: a desk that was upgraded after the gateways lost the brief tips of that time

**Fixed,** if the desk is upgraded within two days of the tip. By then the third release has erased the tip's key.

**Found by** an independent tester, a model, on real processes.

**How it showed.** An old desk kept running while the gateways and a source were upgraded. The source's brief tip was *posted*. The upgraded desk showed an empty request, whose tip never came.

**Cause.** The old desk kept the knock, discarded the pieces as invalid, and recorded their boards as read.

**Fix.** A desk's progress now says which formats its release understood. After an upgrade the desk reads the two days of boards before that point again, whether or not it awaits a tip. It searches them only for pieces of the tips that it still awaits, so nothing is doubled and no declined request returns.
That runs beside the new boards, newest first, and goes on after a restart.

A desk also no longer discards an authentic piece that it does not understand. The piece stays in the log, and its tip keeps its key for four more weeks, so a later release can use it.

**What was rejected.** Moving the desk's progress back would have put two days of old boards ahead of the new ones. Starting at the oldest tip that is awaited would have shown the gateways when that source knocked.

**Tests.** `messenger.TestAnUpgradedDeskFindsThePiecesThatItDiscarded` and `knocklog.TestAPieceOfALaterFormatIsKeptUntilAReleaseUnderstandsIt`.

**Cost.** Each upgraded desk downloads up to 900 MB once, over at least 48 rounds. Until that ends, for a day of running time at most, it gives up no unfinished tip from before the upgrade.

An independent tester, a model, then tried an upgrade from 358ee502 on real processes, with the desk first and killed three times. No tip was lost or doubled, and a declined one did not return. It did not try the third release.
