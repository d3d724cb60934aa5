# Bug 1184: A short flood during the probe takes a machine out of the rounds

**Open.** No fix was built, and there is no expected failure.

**Found by** a model, [by reading](../capacity-attacked.md).

**How it shows.** Filling a machine's link for about a second in each period, while it is probed, moves its shard to a spare and its clients to other gateways. Over half of the workers, and enough gateways for the capacity, always remain. No upload or reply is lost.

**Cause.** The probe's moment is public, and one probe is believed if the machine is plainly the only slow one.

| option | why not |
|---|---|
| Draw the moment in secret. | The probe must run after the last round's mixing and before the next roster, which leaves a few seconds. A flood would only have to last that long. The adversary also sees every link, so it can begin with the probe's first packet. |
| Believe only several probes. | The flood repeats in each period anyway, and a machine that is really slow would then spoil several rounds. |
| Judge a machine by its work in rounds. | That time depends on who talks at position 3, and a machine that is left out has no work to be judged by. |
