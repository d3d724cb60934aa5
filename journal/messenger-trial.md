# Trying to break the messenger's fixes

Someone who wrote none of them tried [held messages](held-messages.md), [the spool](spool.md), [the price](price.md), [the rules for text](users-text.md) and [the change of key](changing-the-key.md) as a user.
The network was `deaddrop-lab dev --period 2s`, on three cores that it shared with the messengers, Chromium and other tests. Each scenario ran once.

## What was wrong, and is fixed

Each fix has a test that failed before it.

| fault | how it showed | fix |
|---|---|---|
| **A desk lost every tip under a short retention, while one of two gateways was silent.** Each expired board took over a period to fail, so the desk never reached one that was kept. | Three tests of evicted boards had been removed or loosened, because floods no longer evict. But an edition's `retention` has the same effect. With their old limits and that setting, all three failed. | Boards that are past the retention are tried last. Skipping them would be simpler, but after a stall they may still exist. |
| A clock that was three days ahead for 12 s made a desk report two days of lost tips, most of them in the future. The warning outlasted the correction and a restart. | Programs from `audit/wrongclock.sh` | While the clock is unconfirmed, only boards that are certainly gone are reported. |
| Eleven sentences of eleven that began like a document were refused, such as "Received: by 10:30, two boxes of cash". HTML that began with `<head>` or `<meta>`, and SVG, passed. | `send` | The patterns require more of each format's syntax, and know those tags. |
| The passphrase was sent if slashes, semicolons or long dashes joined its words. | `send` | Those count as separators. |
| `knock --again` reported success for a held tip, and sent nothing. The code also went on paying for that tip's knocks. | A restore after a decline | It is refused with the reason, and nothing is paid. |
| The page offered that knock, and a long held message cut off its *Confirm* button. | Screenshots | |

## What the trial left open

All three have since been fixed: see [backups](bugs/bug-44-backup-holds-expired-messages.md), [drafts](users-text.md) and [boards](spool.md#boards-that-fail-slowly). Their expected failures are now ordinary tests.

- **A backup under a clock that is ahead lacks the disappearing messages that the clock hides.** The store keeps them. Putting them in would keep expired text for good in every backup of a store that has been offline, which was [bug 44](bugs/bug-44-backup-holds-expired-messages.md). An offline store cannot tell the two cases apart.
- **A reload loses the keystrokes of the last 0.4 s.** A save as the page closes could not first check that the port has not changed hands.
- **Boards that fail slowly within the retention delay newer ones.** The first release searched ahead. Its test allowed a new knock eight rounds, and the replacement allows a day.

## What held

| scenario | result |
|---|---|
| Send three, back up, cancel one, restore, write another, and confirm one that had arrived | The cancelled one never arrived, and none was shown twice. |
| Back up that store, restore both sides, and confirm on both | Each arrived once. What the partner had lost was marked. |
| A backup from before the first renewal, of the host and of the guest, restored 35 rounds after the original stopped | The next message arrived in 22 s and 28 s. Restoring the same backup again, after the repeated renewal, worked too. |
| A tip is restored from before its knock, after the original has posted 3 pieces | Held, and whole at the desk once confirmed. |
| Decline and knock again, twice; decline in the middle of a tip | A new request each time, whose tip came after it was accepted. The pieces alone brought no request back. |
| Two hours ahead: `inbox`, `export`, `backup`, `send`, and 25 s of `chat` | The message was hidden, and came back with the clock. Beside the clock's warning, the desk also called itself far behind. |
| Persian, Hebrew, Bengali, Kannada, Marathi, Mongolian, Japanese, and joined emoji | Unchanged. A Hangul filler, and Thai zero-width spaces beside a digit or a space, were removed and counted. |
| 22 variants of a tip's file and 10 of a card's | The same result, or a refusal that named the cause. |
| `send`, `invite`, `join`, `knock`, `confirm`, `decline` and `backup`, repeated | No duplicate. |
| The page in English and Spanish, at 360 and 1,040 pixels; a journalist's export just after renaming | Right authors, labels and order of digits. The machine had no fonts for Devanagari, CJK or most emoji. |
| Lock while sending and typing; reload while sending | Sent once, with the rest as a draft; not sent, and kept as a draft. |
| 25 kills of a desk, up to 2 s after a new spool file, while three tips arrived | All three were whole. No kill left an empty file, so this probably tore no write. |
| A new passphrase for a running desk with 30,000 requests and 257 MB | 15.5 s, with its line still sending. Killed in a second change, it opened with the newest passphrase in 3.4 s. The 1,000 requests on show were unchanged, as was a message written during the change. |
| A proxy that takes no login, and answers one byte at a time | Refused with the cause. It was told no destination. |
| A kill in the middle of a message, and a restart 32 rounds later | Delivered once. We did not record the wire, so only `client`'s test shows that no old round is named. |
| The full price, built into a source on this small network | Five knocks took 40, 57, 60, 115 and 115 s, and two more were unfinished when we stopped. The estimate that users see allows 120 s. |

We did not try the desk's socket under systemd. Reading the new code for lengths, timings and writes that depend on who talks found none.

## Attempts that failed

- The first test of the false warning moved only the messenger's clock three days ahead. The client library then slept until that round, and the test seemed to show a lost knock. Real processes have one clock, and recovered. The test now uses 23 hours.
- The first browser run timed out on a wrong address in our own script.
