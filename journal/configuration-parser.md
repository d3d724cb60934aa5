# The parser of network configurations

**The problem.** Testing from outside found two defects. The parser accepted files that `docs/protocol.md` forbids: a `genesis` with no offset
was read in local time, so one file verified in UTC and failed in Berlin. And refusing a hostile file cost up to 596 MB, although any
gateway can send one to a client and any position can send one to a replica.

**How they got past the reviews.** The reference client used the same TOML library and the same Go types as the program, so the two agreed
on everything that the library was lenient about. The protocol said "TOML" and left the rest to that library. Memory had been limited
twice before, each time by a filter for the shape of input that had just been found (deep nesting, then long table names). The test allowed
200 times the input's size and tried only those shapes.

## Options

| option | result |
|---|---|
| more filters in front of the TOML library | Not built. The cost comes from the tree that it builds before it looks at the schema: dotted keys took 320 MB, and a list of empty tables 227 MB |
| a smaller file limit | Not built. At 600 times the input, 20 MB allows 33 kB, which is less than one full-size network with its earlier editions |
| a binary file | Not built. Operators read and compare these files before they sign them |
| a subset of TOML, read line by line into fields with limits | Chosen |

`internal/network/decode.go` builds no tree. A line either sets a field that is not yet set, or adds to a list that has a limit, or ends
the parse. So the most that it can hold is the largest valid configuration. Every file is still TOML, and the subset includes the layout that the
old program wrote. The filters are gone. The TOML library now reads only an operator's own files.

The old parser also had a rule that the protocol did not state: the file, as the program would write it again, had to fit in 1 MiB. The protocol now limits the
canonical encodings to 384 KiB, which any implementation can compute, and which keeps our own text under 1 MiB (889 kB at worst in the test).
That is room for about 9,000 nodes over all the editions in a file, where there was room for about twice as many.

## Other decoders on the same path

We first assumed that the TOML library was the whole cost. It was not. The figures are all bytes allocated, garbage included.

| hostile input | before | after | change |
|---|---|---|---|
| dotted keys, the worst text that we tried | 320 MB | 1.0 MB | the line parser |
| the largest valid configuration, of another network | 88 MB | 5.4 MB | it is hashed and written once, without reflection |
| a root certificate with 350,000 empty names | 75 MB | 1.0 MB | a root has at most 1,024 bytes |
| a file of 100 MiB | 105 MB | 2.2 MB | reading stops at the limit |
| 256 KiB of empty DEFLATE blocks with long Huffman codes | 263 MB | 0.1 MB | `klauspost/compress` reuses its tables; the standard library makes new ones for each block |
| a configuration sync message of `{},{},…` | 530 MB | under 20 MB | a binary message (version 2) in place of JSON |
| 768 revocations of one position, with costly issuers | 23 MB | 7.6 MB | at most 256 for a position, which is all that a node keeps |

The worst configuration, inflating included, takes 7.8 MB. **Not covered:** revocations that share a sync message with a configuration cost
their own 7.6 MB or more for each corrupt position, so by addition two corrupt positions can take one message slightly past 20 MB.

## Agreement with the protocol

`docs/vectors/descriptions.json` has a case for each rule of syntax, and the old parser accepted 50 of the invalid cases. Some of those break rules that are new, such
as the ban on single quotes. Others were defects that nobody had listed: `genesis` as a bare date or with an offset of 60 minutes, a
fraction of a nanosecond in the period, unused bits in base64, an empty host or port, the key `"noiſe"` (which the library folds to `noise`), and a
signing key of small order, for which anyone can sign. Where the protocol allowed more than the program (a vacant or drained replica, and
such gateways in positions 2 and 3), we corrected the protocol, because nothing can use those places.

The reference client now reads the file in a different way from the program: a pattern for each line, and then the TOML library. The two agreed on
60,000 files with edited lines and tokens, of which 8,438 were valid, and on 1.6 million inputs from Go's fuzzer. One person wrote both,
so they could share a misreading of the protocol. The rules for the inside of an X.509 certificate are still those of Go's parser in both.
