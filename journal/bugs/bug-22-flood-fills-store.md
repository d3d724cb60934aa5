# Bug 22: a flood within the documented limit filled a desk's store

**Found by** the independent review of the page and hostile peers at commit 4cd39cd.

**How it showed.** A stranger put one piece of a late tip into every part of the desk's log. After the desk had declined 95,000 earlier tips and the stranger had replaced them, the store reached 1 GiB with 96,200 requests. Declining then failed, and freed nothing.

**Cause.** A part took 13 pages for as long as it had one entry. Empty parts were deleted only after every write had succeeded, and never if they were already empty when the store was opened.
Three more things stood in the way once the store was full: declining had to enlarge the settings record, erasures were written after new entries, and no further requests were shown until a waiting board had been saved.

**Fix.** Each action that erases from the log now packs it first. Wherever eight neighbouring parts fit in seven, their entries move forward in order, and the emptied parts are deleted. An entry is synced in its new part before it leaves the old one, and `load` ignores a second copy.
The largest log thus takes at most about 700 MiB. A desk reserves the room for its list of declined knocks when it opens, writes erasures before new entries, and goes on showing saved requests while a board waits.

A review left every part seven-eighths full, and refilled the log to 101,000 tips of 60 pieces. It took 13,440 parts, or 683 MiB, and sending and declining still worked. A store from before this fix is packed when it is first opened, even on a full disk.

Merging only neighbours that fit in one part was not enough: with every part just over half full, the log would take 1.2 GiB.

**Tests.** `TestAFloodWithinTheLimitCannotFillTheStore`; `TestADesksLogStaysPacked`, with half-full parts and failed writes; `TestDecliningFreesAFullStore`.

**Cost.** Declining makes up to seven more writes for each part that it frees, and a desk reserves about 90 kB. No format changed. What arrives on the boards causes the same writes as before.
