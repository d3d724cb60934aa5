# The page, the commands and the site on large stores

## The problem

The commands had been [timed on a large desk](big-desk.md), but the page had not. At a desk's limit it took seconds to open a conversation, and about three seconds for each key in a long one.

## Method

The stores were made as `makeBigDesk` makes its own, with the code of 6c501405, so that both versions could open copies of them. The page was changed with the last store in view, and then timed on the second.

| store | conversations | requests with a tip | messages in the n-th conversation |
|---|--:|--:|---|
| small | 5 | 3 | 3 + 30/n |
| large | 3,500 | 900 | 3 + 3,000/n^0.7, over two years |
| limit | 5,000 | 0 | 4 + 10,000/n |

Everything shared two cores of a busy server, with the stores in memory, so syncs cost nothing. The versions ran alternately on fresh copies.
A network of 6c501405 ran at 30 s rounds. Only that version's desk connected to it, so the new one drew no round's results, which favours it a little.
A script drove the owner's page in Chromium 156, without a window, at 1280 by 800 pixels. Each time runs from the action until the frame that shows its result. A journalist's page, which has the same scripts, was not timed.

## The page

These are the best and worst of three runs, or of two at the limit.

| seconds | small, 6c501405 | small, now | large, 6c501405 | large, now | limit, 6c501405 | limit, now |
|---|---|---|---|---|---|---|
| load | 0.25–0.38 | 0.27–0.39 | 1.82–2.48 | 0.73–0.83 | 1.86–1.94 | 0.46–0.61 |
| open a short conversation | 0.06–0.07 | 0.05–0.08 | 0.66–0.87 | 0.27–0.28 | 0.88–0.94 | 0.26–0.42 |
| type ten keys in it | 0.18–0.19 | 0.18–0.19 | 0.66–0.77 | 0.30–0.39 | 0.36–1.00 | 0.30–0.40 |
| send | 0.10–0.20 | 0.23–0.45 | 0.56–0.87 | 0.57–0.58 | 0.67–1.11 | 0.32–0.56 |
| search | 0.04–0.11 | 0.04–0.06 | 0.35–0.45 | 0.21–0.27 | 0.38–0.50 | 0.22–0.26 |
| clear the search | 0.02–0.03 | 0.03–0.04 | 1.46–1.90 | 0.40–0.68 | 1.40–2.52 | 0.07–0.11 |
| open the longest conversation | 0.05–0.09 | 0.07–0.08 | 2.30–2.69 | 0.32–0.41 | 6.62–8.31 | 0.34–0.35 |
| type ten keys in it | 0.18–0.18 | 0.18–0.21 | 1.88–3.99 | 0.27–0.39 | 26.74–76.96 | 0.24–0.26 |
| send | 0.05–0.14 | 0.10–0.12 | 1.71–1.95 | 0.30–0.57 | 9.35–13.36 | 0.59–0.62 |

Ten keys take at least 0.17 s, because the script waits for a frame after each. The commit before this change was timed once on each store, and was as slow as 6c501405: at the limit it took 8.2 s to open the longest conversation, and 29.5 s for ten keys.

A profile showed that every change of the model, which includes each saved draft, redrew every row and every bubble, and measured each one's place twice. The document had 276,000 elements.

| option | verdict |
|---|---|
| Skip the items that have not changed. | Not built. It would leave the first drawing, and the measuring, which was a sixth of the time. |
| Draw only what is in view, as the user scrolls. | Not built. Bubbles have no fixed height, and a screen reader could not reach the rest. |
| Draw the latest 100 conversations and messages, with a button that doubles the number. | Chosen. The document has 4,100 elements. |

The page always draws every request, every message that it is about to mark as read or whose lifetime it starts, every one that is still on its way, and a search's newest match.
The browser's own search finds only what is drawn, and a user who shows all of 10,000 messages gets the old speed. What remains is mostly the state itself, which lists every contact.

## The commands

These are two runs each. The commands' code was not changed, and the versions do not differ beyond the noise. An earlier single run of each agreed with them.

| seconds | small, 6c501405 | small, now | large, 6c501405 | large, now |
|---|---|---|---|---|
| `inbox` | 0.41, 0.38 | 0.38, 0.39 | 3.33, 4.12 | 3.31, 3.54 |
| `inbox --requests` | 0.36, 0.35 | 0.37, 0.43 | 1.52, 1.68 | 1.78, 1.59 |
| `inbox --new` | 0.39, 0.37 | 0.41, 0.41 | 2.19, 2.44 | 2.57, 2.20 |
| `search` | 0.34, 0.36 | 0.36, 0.42 | 1.49, 1.80 | 1.74, 1.66 |
| `export` | 0.32, 0.38 | 0.37, 0.40 | 1.60, 1.81 | 1.64, 1.78 |
| `send` | 0.37, 0.47 | 0.39, 0.41 | 2.08, 1.79 | 1.80, 2.10 |
| `note` | 0.43, 0.35 | 0.38, 0.39 | 1.56, 1.77 | 1.54, 1.92 |
| `backup` | 0.94, 0.94 | 1.01, 0.86 | 3.32, 3.55 | 3.33, 3.53 |
| `restore` | 0.58, 0.63 | 0.67, 0.61 | 4.47, 3.89 | 4.45, 3.45 |
| `chat`, until it prints its address | 0.32, 0.41 | 0.38, 0.32 | 1.72, 1.36 | 1.51, 1.34 |
| `inbox`, through a running chat | 0.03, 0.05 | 0.04, 0.04 | 4.30, 4.47 | 3.85, 3.36 |
| `inbox --requests`, through a running chat | 0.03, 0.04 | 0.02, 0.03 | 0.56, 0.52 | 0.54, 0.50 |
| `inbox --new`, through a running chat | 0.03, 0.03 | 0.02, 0.05 | 0.36, 0.32 | 0.27, 0.26 |
| `search`, through a running chat | 0.03, 0.04 | 0.02, 0.03 | 0.25, 0.32 | 0.30, 0.26 |
| `export`, through a running chat | 0.02, 0.03 | 0.02, 0.03 | 0.19, 0.21 | 0.18, 0.18 |
| `send`, through a running chat | 0.25, 0.19 | 0.25, 0.19 | 0.50, 0.84 | 0.65, 0.57 |
| `note`, through a running chat | 0.03, 0.04 | 0.03, 0.02 | 0.14, 0.15 | 0.21, 0.13 |

Without a running chat, most of a command's time goes to the passphrase and to opening the store. The slowest through a chat is a plain `inbox`, which prints every message and makes one request for each conversation. It was left as it is.

## The readers' site

These are three runs in Chromium at full speed, on the same two cores. 6c501405 had no site.

| seconds | |
|---|---|
| a first visit, from the address to a running reader | 0.92, 0.57, 0.58 |
| a later visit | 0.68, 0.63, 0.57 |
| opening a vault with one message, and reading it out | 0.80, 0.78, 0.77 |
| opening a full vault, with 193 messages, and reading it out | 0.62, 0.65, 0.60 |

The vaults were made in Go, and opened in the site's own Worker, so drawing them is not included. The full one was always opened second, when the browser had already optimised Argon2id, which probably explains why it is quicker.
[site](site.md#a-second-attempt) has the start on a slow processor.
