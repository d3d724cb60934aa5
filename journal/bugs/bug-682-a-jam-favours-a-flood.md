# Bug 682: A jam that a flood caused refused honest clients

**Fixed** before any release had it.

**Found by** [an independent attack](../capacity-attacked.md) on [the refusals in a jam](../narrow-links.md).

**How it showed.** On a fake clock, with congested links and slow logs, four prefixes sent 1,500 uploads. None of the 100 honest clients that came next was accepted, although the gateway had room. That broke P38.

**Cause.** A jam refused every new upload as *busy*. Refusals use up no quota, so the fair draw never began.

**Fix.** If over a quarter of a round's uploads came from busy prefixes, a jam refuses only those prefixes. Without busy prefixes, nothing changes.

**Tests.** `gateway.TestAJamThatAFloodCausesRefusesNoClientOfASparsePrefix`.

**Cost.** Where a quarter of the honest clients share busy prefixes, a jam refuses only them, and relieves the link less. That was not measured. A flood whose prefixes are not busy still causes refusals for everybody, as a crowd does.
