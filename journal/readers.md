# Readers: one client for the crowd and for sources

## The problem

Only a source had a reason to run deaddrop, so a list of its users was a list of suspects. The remedy is CoverDrop's: let a newsroom's ordinary readers
send the same traffic. A prototype ran the messenger as WebAssembly in Chromium and Firefox, at 3.25 MB and 999 bytes a round. This page records the
first part of the product, the package `reader` and `deaddrop cover`. It reaches the servers from a browser by [WebSockets](websockets.md). [Vaults](vaults.md) and [the site](site.md) were built on it later.

## Options

| option | verdict |
|---|---|
| A small second client, such as a script of 33 KB | Not built. The timetable has 2,800 lines, and any difference between two implementations would separate readers from sources. |
| The whole messenger, under a random passphrase | Not built. In the prototype, Argon2id took WebAssembly's memory from 11 to 150 MB, which is never given back. |
| A `client.Line` and a `lookup.Client`, wired as the messenger wires them | Chosen. It adds about 350 lines, and none of them decides what is sent. |

A bare line is not enough. Each of these was left out on purpose, and `TestAReaderLooksLikeAnIdleMessenger` failed each time:

| left out | what the observer saw |
|---|---|
| the gate that stops traffic for a quarter of each slot | a write 120 ms early, in the first second |
| `Resends` | other traffic, once an outcome had been withheld for 26 rounds |
| the reads of the table | three dials too few at the start |

## What is stored

A browser's storage cannot be encrypted without a passphrase, and a line's usual state says whether it talked. So `client.Config.Forgets` stores only the last
round that got an onion. That is all that the promise of one onion a round needs. The price is that a restart loses the result of the round in flight,
which the messenger's conversations already repair by sending again.

`cover` stores nothing at all. A line without a record skips the open round, and builds an onion only while its round is open, so only a clock that is set back across a restart
could cause a second one. In 200 random kills, with records that were cleared, damaged or old in three of eight, no round got two.

A reader with storage reads an issue once. Visits are short, and a read costs 62.5 KB, which is as much as about 60 rounds. A messenger reads at each start,
so this tells the two programs apart. It will not tell a reader from a source who uses the same site, which is the comparison that matters there.
