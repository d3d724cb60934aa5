# Processors without IFMA

**The problem.** On an AMD EPYC of family 25, model 1 (32 virtual cores, no AVX-512), a round of 2,000,000 cost 1.29 yardsticks of CPU and
took 14 s. At eec0f1c `perf` put 87% of the servers' time in the portable X25519, 3% in SHA-256 and under 1% in ChaCha20-Poly1305.

Three runs of each, from before this work; none broke a promise:

| clients, period | commit | latency, s | server CPU a round, s (yardsticks) | memory, GB |
|---|---|---|---|---|
| 2,000,000, 90 s | 7652412, the baseline | 18.2 to 18.6 | 793 to 952 (1.53 to 1.64) | 15.7 to 23.2 |
| 2,000,000, 60 s | a4c8f53 | 14.1 to 14.8 | 661 to 693 (1.23 to 1.29) | 10.8 to 11.1 |
| 500,000, 30 s | a4c8f53 | 5.7 to 6.4 | 267 to 278 (0.48 to 0.51) | 4.3 to 4.4 |
| 2,000,000, 30 s | eec0f1c | 25 to 48 | 2 rounds of 9 aborted; 40 to 81% of uploads refused | 14.0 to 17.3 |

**Why rounds aborted.** We ran the last row once more and kept its logs. Three rounds of four aborted. The only warnings were position 1's
"round aborted", written when a round has not committed by its cutoff, 25 s after the deadline; no step failed. Servers and load needed about
1,200 CPU-seconds in a period that holds 960. The logs fit plain starvation, and show nothing else.

## X25519

Microseconds for each result on that EPYC, the median of three runs. With all 32 cores busy everything is slower; they are probably 16 with two threads.

| | ladder, one core | all cores | table, one core | all cores |
|---|---|---|---|---|
| `crypto/ecdh` | 52 | 75 | | |
| AVX2, integers, ten limbs in radix 2^25.5 (086cc24) | 19.3 | 30.3 | 4.4 | 6.6 |
| **AVX2 and FMA, floats, six limbs in radix 2^42.5** (cebf1dd) | **13.0** | **22.9** | **3.6** | **5.4** |

1. *A library.* We found none for Go that runs several ladders at once. In earlier measurements CIRCL, the fastest, saved 14% on `crypto/ecdh`.
2. *Integers*, the usual way and our first guess. A product is 100 multiplications of 32 bits, and ten limbs crowd sixteen registers.
3. *Floats.* Two fused multiplications split a product exactly into a high and a low part, so 36 products do, at four instructions each. Limbs are
   signed, so subtraction needs no bias. Chosen.
4. *Five float limbs of 51 bits.* Not built: 5% fewer operations on paper, with no room left in the bounds.

One ladder and one comb in `internal/asmgen/x25519/main.go` serve both this field and IFMA's. Division is the portable one, shared by 128 results;
it is about 1% of the servers' time.

**Tuning**, as averages of 18 alternating runs on all cores. We guessed that AMD's adders were the limit. They were not: moving the carries' subtractions
to the multipliers changed under 1%, and moving half of the low parts' additions cost 5%. Removing 131 moves from a step of 2,397 instructions saved 2%
(10cbf17). Reading the carries' constants, or more factors, straight from memory cost 1 and 5%.

**Bounds.** `internal/asmgen/x25519/avx2.go` states them, and the generator refuses a product or square whose worst case would round.
`TestFloatLimbBounds` drives the multiplication and the carry at those bounds against `math/big`.

**Constant time.** No branch or address depends on a secret, and no value can be subnormal. We know of no vendor's promise that
floating point takes constant time, so we measured, on a Xeon only: 10,000 interleaved calls each for random and zero points, and for zero and
alternating scalars, had medians within 0.03%; random and zero scalars in a table, within 0.04%. That is a coarse check, and says nothing of power.

**The same bytes.** `go test` runs every path of `x25519` and `hmac16` that the processor has, and all three give `TestTheBytesOfThisFormat`'s digest.
Fuzzing found nothing: 136,000 inputs against `crypto/ecdh`, and two minutes for each of `onion`'s five targets on this path.

## The rest

*HMAC* runs two messages at a time on the SHA extensions, under the sixteen-lane code: 0.21 µs for 208 bytes against 0.44 with `crypto/sha256`, on a Xeon.
*ChaCha20-Poly1305* stays the library's, with its two small allocations. It is under 3% of the profile, so we did not write an AVX2 one.

## What limits it now

One run under `perf` at dcf409c (5.70 s and 216 CPU-seconds, or 0.38 and 0.46 yardsticks; 11.7 GB): the ladder is 63% of the servers' time, tables 4%,
SHA-256 4%, copying 3%. The 4.9 million ladders after the deadline alone need 3.5 s of 32 cores, or 0.2 yardsticks, which leaves too little of
the 0.27 for the rest. Older processors (Zen 2, Skylake) take the same path and have not been measured.

## Eight float lanes, and ChaCha20 on AVX2

Skylake and Cascade Lake have AVX-512 without IFMA, and took the four-lane path. The same float arithmetic now runs in eight lanes there, and selects with IFMA's mask code.
These are microseconds for each result on one core of a Zen 5 EPYC, with the other cores busy: the median of three runs, and the worst. We have not run it on the processors that it is for, whose clock falls under 512-bit multiplications.

| | ladder | table |
|---|---|---|
| AVX2 | 13.0 (13.4) | 2.7 (2.9) |
| **AVX-512 without IFMA** | **6.4** (8.9) | **1.3** (2.2) |
| IFMA | 3.6 (5.6) | 0.7 (1.1) |

Version 6 of the client protocol seals longer messages, and needs a bare key stream, which the library has only in pure Go on amd64. So `aead16` now takes 384 bytes and associated data, and has an AVX2 form.
These are nanoseconds for each message, in one run on the same core. The library also allocates twice for each sealed message, and the lanes never do.

| | the library, one at a time | AVX2 | AVX-512 |
|---|---|---|---|
| a layer of 208 bytes | 400 to 460 | 280 | 162 |
| an Answer of 365 bytes | 480 to 520 | 405 | 296 |
| 128 bytes of key stream | 255 to 276 | 101 | 56 |

**Not built.** Poly1305 in vectors would save at most 0.5 µs for each client in a round, since all of a client's messages have about 110 blocks. A scalar ladder beside the AVX2 one would use the idle integer multiplier,
but the vector ladder already issues about 3.5 instructions a cycle, and rented cores are hyperthreads that share those slots.
