# Erasure code: one repair symbol at a time

## Problem

An edge encodes each segment once, on the path that also sends, and most viewers need only the first few
repair symbols of a block. A viewer decodes most blocks with a few erasures, and the load generator does
that for thousands of viewers per core. The complete codecs of `klauspost/reedsolomon` compute all repair
symbols together, and their decoding cost does not fall with the number of erasures.

## Options

One block of 128 source symbols of 1,152 bytes, with 128 repair symbols. Median of three runs in microseconds,
one core of an AMD EPYC KVM guest with GFNI: `go test -bench . -cpu 1 ./internal/protocol/fec`. The two library codecs stay
in that benchmark as baselines.

| Option | First repair symbol | Decode 1 erasure | 7 | 16 | 64 |
|---|---|---|---|---|---|
| Library, Leopard GF8 | 16 | 52 | 57 | 55 | 55 |
| Library, Cauchy matrix, inversion cache off | 70 | 128 | 288 | 538 | 2,058 |
| Cauchy rows on the library's multiply kernel, solving only for the erasures | 3.3 | 3.6 | 25 | 53 | 238 |

## Decision

The third. It is about 70 lines on top of the library's vector kernel.

- At 0.5% loss (about one erasure per block) it decodes 14 times faster than Leopard, and at 5% (seven) twice as fast.
  Leopard wins above 16 erasures, or 12.5% loss, which is outside the links that we design for.
- A repair symbol takes memory only once some viewer is sent it. With Leopard the first lossy viewer doubles the segment.
- Every square submatrix of a Cauchy matrix is invertible, so elimination needs no pivot search and runs in place. A
  received repair symbol is stored where a missing source symbol belongs, and the assembler needs no memory beyond the
  segment's own buffer and 0.1% of bookkeeping.

## Wrong guess

We estimated 300 microseconds for a Leopard decode, from its operation count. With GFNI it is 55, and it encodes all
128 repair symbols in the time that we need for five. An edge whose viewers ask for 20 repair symbols of each block
spends 66 microseconds on it instead of 16, once per segment: 0.05% of a core for an 8 Mbps rendition. The decoder and the
memory decided, not the encoder.
