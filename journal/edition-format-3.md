# Format 3 of the network configuration

The code was added in be062aa3.

**The problem.** Zones and a retention had to go into the signed configuration. More is planned: a listener for boards on each gateway, table servers, a list of desks, and
up to 330 machines in a position. The last change of format, from 1 to 2, made every network sign again. That cannot be repeated. Files of format 2 are in nodes' folders,
operator folders and messengers' stores, they are valid for up to two years, and a file signs the digests of the editions before it. So the format had to change once, and leave every old digest as it is.

## The signed encoding

| option | result |
|---|---|
| a new label, with the zone inside each node's encoding | Not built. A file that follows an old edition needs both encoders, and a field that says which to use. The next field would need a third |
| add fields at the end when they are not zero, as `issuers_from` was added | Not built. With two such fields, the same bytes could mean either |
| sign the file's bytes | Not built; see [the parser](#the-parser-stays) |
| **named extensions after the fields of format 2** | Chosen. One encoder, and no field for the format |

An extension is a name and a value, each after its length. They come in the order of their names, and one that the edition does not use adds nothing. So an edition without
any has the bytes of format 2. No two editions share an encoding: the fields of format 2 say where they end, and after them comes nothing, or the 24 bytes of `issuers_from`, or those and the extensions.
That is why `issuers_from` is written, even as zeros, whenever there is an extension.

A reader refuses a key that it does not know. We considered letting clients skip unknown extensions, as X.509 does. But the reader computes the signed bytes from the fields, so the file would have to hold
opaque values, and operators would sign what their tool cannot show. The price is that **a client must be upgraded before its network uses a new extension**. Until a network uses one, old programs read its files.

## How the later fields fit

None of these is built. Each is new keys in the text and one extension, and changes no earlier digest.

| extension | in the text | value | bytes, roughly |
|---|---|---|---|
| `board_ports` | `board_port = 8443` under a gateway | a number for each gateway | 2,700 for 330 gateways. A whole address for each would take 14,000 |
| `desks` | `[[desk]]`, with `key` and `rows` | the count, and each key and number of rows | 3,100 for 64 desks, which is all that a table has room for |
| `table_servers` | `[[position.table]]`, with `address`, `zone` and `drained` | for each position, the list with its zones. The extension `zones` keeps to the three older roles | 2,200 for nine in each position |

Listing a desk is then an edition that changes no node. It needs the three signatures, but no restart, and moves no TLS client. Datagram clients make one handshake for each edition, and a file holds few editions (below),
so desks should be listed together, at most daily. A separate list under the positions' online keys would spare the root keys. We left that open, since it would need no room in the edition at all.

**Size.** With 330 machines in each position, addresses of 34 characters and zones of 13, an edition takes 106,327 bytes of the 131,072 that `sign` allows. The three extensions above would bring it to about 114,000.
A file of three such editions has 394,562 bytes of text, of a permitted 1 MiB, and goes to a client in 33,184 bytes (`TestThreeEditionsOfAThousandMachinesFitOneFile`). So no limit had to move. At that size a network can make only two editions a day, because
a file holds a day of them in 384 KiB. The worst text that passes the limits is 944,879 bytes. A zone's line is hardly longer than its encoding, so zones do not make that worse.
An index into a table of names would have saved a quarter of the edition, but then a byte of encoding could stand for 73 of text, and the limit on encodings would no longer bound the file.

## The parser stays

A review proposed to sign the file's bytes, as `x/mod/sumdb/note` does, verify them first, and only then give them to a TOML library. That would delete our parser and printer, of 554 lines.
It is the better design for a new system. We did not take it, for three reasons.

- The signatures of format 2 cover parsed fields. Such a file must be parsed before it can be verified, and any gateway may send one. So the bounded parser would stay for years beside the new one.
- Verifying first needs the keys first. The file is self-signed, and a first file, a draft and another operator's part all come without a trusted signature.
- The library is still as costly as when [we replaced it](configuration-parser.md). We measured it again, once for each file of about 1 MiB.

| file | our parser | BurntSushi/toml 1.6.0 |
|---|---|---|
| the longest valid one | 3.1 MB, 12 ms | 31 MB, 113 ms |
| well-formed lines, with too many editions | 1.1 MB, 1 ms | 55 MB, 163 ms |
| dotted keys | 1.0 MB, 2 ms | 316 MB, 985 ms |

A pattern for each line in front of the library, as the audit has, would stop the last file but not the first two, and our limit is 20 MB. The two new keys added four lines to the parser and six to the printer.

## What we checked

- `docs/vectors/descriptions.json` gained 19 cases, and no older case changed. The audit's parser agrees on them, and on 30,000 edited files, of which 4,063 were valid. The same author changed both parsers.
- The programs of cadb7796 made three operator folders and a first edition. The new ones showed the same fingerprint and digest, and then drafted, signed and accepted an edition with zones and a retention. The old program refuses that file with `unknown key "retention"`.

**A wrong guess.** The first version allowed a retention of 24 periods to seven days. The ledger and the lists of past rounds are sized for a day, and tests need less than 24 periods, so it is now one period to a day.
