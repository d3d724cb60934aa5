# Wycheproof's vectors

**The problem.** Our assembly was compared with other Go implementations, but only on inputs that we had thought of. Project Wycheproof's vectors
target known mistakes. They found no defect here, and now run in every `go test`, on each path that the processor has.

| package | vectors | where each runs |
|---|---|---|
| `x25519` | all 518 through the ladder; the 297 on the curve through the table too | each lane of IFMA and AVX2, and the portable code |
| `hmac16` | all HMAC-SHA256 vectors; 74 of 86 HKDF vectors, as chains of its calls | each lane of AVX-512, the SHA extensions and the portable code; with separate and shared keys and messages |
| `aead16` | 45 whole; the ciphertexts of 271 that have additional data, which the package does not take | each of 16 lanes, and alone. Messages over 256 bytes never reach the assembly |
| `onion` | the X25519 vectors' nonzero secrets, through the key schedule, against `crypto/hpke` | each lane |

The onion's key schedule is the only HKDF that we compute ourselves. Its labels are fixed, so the HKDF vectors cannot enter it directly. The 12 that
`hmac16` leaves out have salts of 33 to 64 bytes, which it cannot take as keys, or ask for too much output.

**Do the tests catch bugs?** We planted 16, one at a time, and each was caught: a changed instruction in each of ten assembly functions,
a mistake in the portable X25519 and HMAC, and four mistakes confined to the last lane. Two of them first showed at vectors 32 (a zero result in lane 7) and 66 (a set top bit).

**How the vectors get here.** Copying the four files would have left them without a checksum or a way to update. Fetching them during the test would have
needed the network. So tests import the Go module through `internal/wycheprooftest`, and `TestOnlyTestsLinkWycheproof` keeps it out of the program and the public packages.
The price is 109 MB in the module cache, and a minimum Go version of 1.26.4 in place of 1.26.0, because the module requires it.
