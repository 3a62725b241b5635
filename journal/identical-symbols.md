# Symbols that are the same for every viewer

## Problem

A symbol's header had the session ID, a packet number, a send time, its half of the burst and the transfer ID. That prevented [sending by reference](zero-copy.md). It was
also unauthenticated, and one symbol with a higher transfer ID froze a viewer. The congestion controller needs all that the header said.

## Where the per-viewer fields go

| Option | For | Against |
|---|---|---|
| A sealed datagram at the end of each burst | The viewer measures, as before. | A full queue drops exactly that datagram, so an overflow could not be measured. It costs a seal and a third system call for each burst. |
| The same at the beginning | It survives an overflow. | Only the last datagram of a message may be short. It needs a message of its own (7.5 µs on a burst of 10), or padding (2 to 8% of the bytes). |
| **Nowhere: the viewer logs arrivals, and the edge measures** | A burst is shared bytes only. No loss hides another. | The edge decodes an entry for each symbol. |

The first was our plan. We rejected the first two by that reasoning, and built only the third.

We guessed 4 to 8 ns per entry. It is about 20 ns, or 6 to 8% of an edge's time, probably because emulated jitter interleaves the runs and defeats branch prediction.
A cache of two runs, a branch-free maximum and a leaner decoder gave 18 to 36 ns against 21 to 30 on a busy machine, so no measurable gain. With jitter, 440 entries take 550 bytes.

## What failed: when to report

The old header had a flag on the last burst, which asked for a report after 13 ms of silence. Without it the viewer must infer the end. On 300 ms paths, the slowest
of 100 simulated joins was 370 to 396 ms over its floor before the change, on 8 seeds:

| Rule | Seeds with a join 120 ms slower | Cause |
|---|---|---|
| The last 4 source symbols are the tail | Failed the test | A full queue drops them all. |
| Any silence in the first transfer is reported | 4 of 8, and one join of 1.2 s behind a shallow queue | More reports split the evidence of an overflow, and two-symbol samples misled the link estimate. |
| The last 32 are the tail, and postpone the regular report by up to 60 ms | 2 of 8 | That bound fired 11 ms after the tail, 1 ms too early for the edge to call a symbol lost. |
| The tail has a timer of its own | 1 of 8 | A regular report in the last burst gave its losses before their cause. |
| The tail has a timer of its own, and postpones the regular report | None of the test's 4 | |

## Authentication

The code works on the AES-CTR ciphertext, and each datagram gets a 12-byte GMAC. Encrypting each symbol with GCM instead would make the edge keep the plaintext for later repair
symbols. The MAC key is derived from the segment key, because CTR's first block under one key is GCM's hash key. The overhead per symbol fell from 20 to 19 bytes.
Verifying is 15 to 19% of the load generator's time.

## Telling viewers apart in the generator

Thousands of emulated viewers share a socket. A socket for each would exceed the limit on descriptors. On loopback and in the benchmark's namespaces, each viewer now has an IP address,
which `IP_PKTINFO` selects and reports. Between machines those addresses have no route, so a viewer can ask for symbols behind a session header. Steering uses the same form.
