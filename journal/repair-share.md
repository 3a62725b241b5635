# How much repair to send in advance

## Problem

Feedback alone delivers a segment with the least possible overhead, but each round costs a round trip. Repair in advance
saves rounds and costs bytes, and bytes are what a repair spiral is made of.

## Options

`edge.repair` selects each. All of them also answer feedback. The figures are **simulated** on mobile links (2 to 8% loss, 30 to 80 ms):
3,000 joins, and 100 viewers for 60 s (`go test ./internal/edge/delivery -run '^$' -bench 'MobileJoin|Playback/mobile' -benchtime 1x`).
Overhead includes 4.2% of headers and about 5% that replaces lost symbols.

| Mode | Join p50 / p95 / p99, ms | Stall ratio in the first 1.5 s | Overhead | Mbps |
|---|---|---|---|---|
| `feedback` | 344 / 550 / 676 | 0.00087 | 0.100 | 6.18 |
| `fixed` (20%) | 252 / 368 / 431 | 0.00001 | 0.266 | 6.13 |
| `sized` (every block, by the viewer's loss) | 251 / 369 / 427 | 0.00003 | 0.126 | 6.14 |
| **`tail`** (the last round trip, by the viewer's loss) | 251 / 368 / 431 | 0.00003 | 0.102 | 6.14 |

No mode stalled in steady playback. `tail` has the joins of the expensive modes and the overhead of the cheapest: an early block's
feedback returns while later blocks are still being sent, so protecting it buys nothing. A first segment is all tail.

## The amount

A block gets the fewest symbols with which it completes at the viewer's loss with a given probability (negative binomial). Before
the first segment, the loss is its client network's mean plus one standard deviation.

| Accepted failure for a first segment | Join p99 over the link floor, ms |
|---|---|
| 15% | 182 |
| 1% | 176 |
| **0.1%** (measured at 0.05%) | 145 |

We expected the difference between 15% and 1% to be large. It is small because the network's upper loss already pads most viewers.
The remaining failures are burst losses and queue overflow on the slowest links, which only a much larger margin covers. It costs a
few symbols, once per viewer. Later segments accept 15%: with 3.9 s of buffer, another round is harmless.

## When a missing symbol is really lost

Jitter of 10 ms reorders 20 packets at 20 Mbit/s. The viewer reports only a count per block, and the edge answers it only once the
block's last symbol has had time to arrive, by packet number and measured spacing. Clean links then show 0.042 overhead, which is the
headers alone.
