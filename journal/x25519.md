# The cost of an onion

**The problem.** A round of 2,000,000 clients opens 6.9 million layers, and wraps 900,000 for noise. With `crypto/ecdh` and
`crypto/hkdf` an open took 49 µs and a wrapped layer 93, which is 420 CPU-seconds before anything is moved or stored. The whole
round may cost 137.

**How it was measured.** On one core of a 32-core Xeon (model 207) that was busy with other work: the process's CPU time, old
and new builds in turn, three times. Each figure is the middle one of the three runs' fastest repeats; a run's median was
usually within a tenth of that, and at worst 70% above. Nothing here was run on all cores, or on an AMD processor.

The last two columns are from before [without-ifma.md](without-ifma.md), which replaced them.

| µs for each onion | before | now | without IFMA | without AVX-512 |
|---|---|---|---|---|
| `Shard.Peel`, position 1 | 49.2 | **5.8** | 41.7 | 44.3 |
| noise, two layers | 186 | **5.9** | 72.5 | 77.2 |
| tag, and sort about a thousand | 0.43 | 0.22 | 0.22 | 0.55 |
| seal a reply | 0.25 | 0.13 | 0.13 | 0.26 |
| load: build a talker's onion | 297 | 19 (15 to 22) | | 121 |
| load: open a reply | 1.08 | 0.70 | | 0.94 |
| a client's one onion, without tables | 252 | 246 | 246 | 249 |

That projects to 45 CPU-seconds a round, or 320 without IFMA. To repeat the parts:
`go test -run '^$' -bench . ./internal/{x25519,hmac16,aead16,onion}`, and again with `GODEBUG=cpu.avx512ifma=off` or
`GODEBUG=cpu.avx512f=off`. Go's runtime warns that it does not know the first; `x/sys/cpu`, which we ask, obeys it.

## One scalar, many points

1. *A library.* In earlier measurements `crypto/ecdh`, CIRCL and curve25519-voi took 44, 38 and 45 µs.
2. *Eight ladders on IFMA, radix 2^51.* 6.8 µs as a C trial, in earlier measurements. Not built here. IFMA splits a product at
   bit 52, so this radix doubles every high half and masks every limb: about 930 instructions a step on paper, against 750.
3. *Radix 2^52, carries picked out with `VPMULTISHIFTQB`.* 5.2 µs; tables 0.99. We guessed that IFMA and shifts compete for one
   port, and that moving 80 shifts a step off it would save a seventh. It cost 8% instead; we did not find out why. Commit
   d371675.
4. *Radix 2^52, plain shifts.* **4.8 µs**; tables 0.91. Chosen. IFMA ignores a lane's top 12 bits, so a carry needs no mask.
   Products stay uncarried through the additions, and are carried once, just before the next product.

The limb bounds are in `internal/asmgen/x25519/ifma.go`. In short: a factor has four limbs that count modulo 2^52, and a fifth
under 2^47 + 2^8; a product's limbs are under 2^56; a sum's, with the 1024p that a subtraction adds, under 2^58.
`TestLimbBounds` drives the multiplication and the encoding at these bounds. Squaring and subtraction are tested only through
whole ladders and tables; their bounds rest on the argument.

128 results share one inversion. One zero would wipe out all 128, and any client can send a point of small order, so zeros are
replaced first. The portable ladder (39 µs, on `edwards25519/field`) shares inversions too, and allocates nothing.

*Later:* [the ladder's instructions are now scheduled](processor-time.md#the-ifma-ladder), which saves a fifth to a quarter on Zen 5.

## Many scalars, one point

A table on the Edwards curve: 42 windows of six bits, with odd signed digits, so that no digit is zero and a row has 32 entries.
Every lookup reads its whole row. It takes 0.91 µs, or 17 in portable code, and 1 ms to build, on a route's first batch. Five
bits would take 51 additions, and seven would double the lookups to save five; neither was built.

A client wraps one onion a round, and does so as before, with `crypto/ecdh`.

## The rest of HPKE

Once X25519 takes 4.8 µs, the key schedule's 2.2 µs on the SHA extensions (earlier measurements) is nearly half as much again.
Precomputed pads would only cut its 32 blocks to 26, so we went straight to sixteen lanes.

| µs, 208 bytes | one at a time | sixteen lanes |
|---|---|---|
| HMAC-SHA256 | 0.46 | 0.11 |
| ChaCha20-Poly1305 open under a fresh key | 0.34, two allocations | 0.20, none |

Together they save 2.6 µs an open (44.3 against 41.7 above), about 18 CPU-seconds a round. ChaCha20 is the smaller gain. It stays
because `chacha20poly1305.New` cannot be rekeyed, and leaves a copy of each key on the heap. Poly1305 is still the library's.

**What got worse.** Without AVX-512 a tag costs 0.12 µs more, because the portable HMAC hashes its pads each time; and that path
still makes two small allocations for each seal.

**The same bytes.** `TestTheBytesOfThisFormat` in `internal/mix` holds a digest of a whole round's cells, outputs and replies,
made by the code from before this change. All three paths give it, so `mix.Format` stays. Differential fuzzing against
`crypto/ecdh` and `crypto/hpke`, 40 s a target, found nothing. Constant time is by construction; it has not been measured.
