# Compression, overtaking and cancelling

## The problem

A round carries 71 bytes of a message. 3,000 characters took 43 rounds, the receiver saw nothing until the end, and the sender could neither stop the message nor say anything else meanwhile.
The limit of 4,000 bytes was 1,333 characters in Chinese or Hindi. The aim was 18 rounds for 3,000 characters of English, which leaves 1,271 bytes.

## Which compressor

We cut real texts into samples of 3,000 characters, up to 40 of each, and compressed each sample alone. The zstd and DEFLATE dictionaries (110 KiB and 32 KiB) were trained on 60 State of the Union addresses.
The table gives the median bytes, and in brackets how many samples had at most 1,273 bytes. Five bytes of zstd's framing are not counted.

| text | Brotli, built-in dictionary | zstd, trained | DEFLATE, trained |
|---|---|---|---|
| e-mail prose (SpamAssassin's corpus) | **1,118** (39 of 40) | 1,230 (31) | 1,263 (25) |
| later State of the Union addresses | **1,096** (40 of 40) | 1,111 (40) | 1,158 (40) |
| Newton's *Opticks* | **1,009** (40 of 40) | 1,097 (39) | 1,098 (39) |
| *Tom Sawyer* | **1,255** (27 of 40) | 1,330 (2) | 1,338 (1) |
| *Moby-Dick* | **1,286** (18 of 40) | 1,355 (0) | 1,359 (0) |
| Declaration of Human Rights, Spanish | **1,121** | 1,244 | 1,228 |
| the same, Russian | **1,440** | 1,707 | 1,682 |
| the same, Hindi | **1,528** | 1,786 | 1,742 |
| the same, Arabic | **1,576** | 1,866 | 1,837 |

Brotli won everywhere at this length, and needs no dictionary of ours. At 280 characters it tied on e-mail (146 bytes against 148), and lost on the kind of text that zstd was trained on (140 against 116).
It costs the messenger one more module, `andybalholm/brotli`, which is pure Go.

Everyday English meets the aim, and takes about 16 rounds. Half of *Moby-Dick* does not: the worst sample of any English text took 20 rounds.
Earlier measurements gave a hand-written context model a fifth fewer bytes. We did not want a decoder of our own facing strangers.

Compressing 3,000 characters takes 6 to 17 ms. So `Send` starts it only in a slot in which no line sends ([traffic-and-work](traffic-and-work.md)), and outside every lock.
The decoder accepts only a 64 KiB window, which it reads from the stream's first bit, and stops after 40,001 bytes. An 8 MiB bomb costs less than 1 MiB of memory.

## Cancelling

A piece is stored in the window before it is sent, and every piece of a short message is there at once. The commonest wish is to take back such a message while the partner is away. These were weighed on paper:

| option | against it |
|---|---|
| Cancel only what has not entered the window | No short message could ever be cancelled. |
| Fill the window only while the partner is heard | Every reunion costs a round. |
| Take pieces out of the window after a round in which the partner was absent | Position 3 can deliver our piece and tell us that nobody came. The streams would then differ as after a restore, and a message that arrived would be called cancelled. |
| **Send cancel pieces in their places, and accept an acknowledgement of either version** | Chosen. At most 31 positions are tried, and the answer is exact. The user must wait for the partner to be sure. |

`TestCancellingIsExact` cancels at random moments under lost rounds, late results and crashes, and requires that the partner has exactly the messages that are called delivered.

## Overtaking

Only records of more than eight pieces can be overtaken, which is about 1,300 characters of English. With a lower limit, the lines of an ordinary chat would change places.
After a restore nothing overtakes a resent record, because the receiver counts those to know which to check for repeats.
