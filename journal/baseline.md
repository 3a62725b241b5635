# The baseline

Later versions are measured against commit `2980908`, the baseline: the first on the main branch that we saw carry
`scenarios/kickoff.yaml` with a valid run and no violation.

    spillway bench scenarios/kickoff.yaml --scale viewers=0.2

12 cores of a 32 vCPU AMD EPYC KVM guest, Linux 7.3, Go 1.26, loopback, while the other cores were busy. One run, seed 1.

| Figure | Value |
|---|---|
| Join p50 / p99 in `kickoff` | 91 / 406 ms |
| Join p99 over the link floor | 134 ms |
| Stall ratio, bitrate ratio, overhead ratio | 0.00002, 0.971, 0.075 |
| Failover p99, viewers moved | 2,521 ms, 145 |
| Largest load ratio | 1.06 |
| Edge Gbit/s per core, at 0.6 Gbit/s per edge | 3.9 |

The first run of the whole path, a few commits earlier, had no violation either but was invalid: the generator started joins 102 ms
late at p99 and reported a join p99 of 878 ms. It was touching 4 GB of segment buffers for the first time, which is slow in a virtual
machine. Without the validity check we would have looked for those 470 ms in the protocol.

## Later comparisons

`kickoff.yaml` at full scale on an otherwise idle machine, seeds 1 to 3, alternately with the baseline. Join p99 in `kickoff`, and in brackets over the link floor, ms.

| Commit | Result | Baseline in the same series |
|---|---|---|
| `b90f6fc` | 527 (385), 398 (151), 391 (177) | 484 (375), 411 (207), 404 (228) |
| `496a607`, whose generator runs joining viewers first | 389 (84), 385 (78), 379 (75) | 434 (255), 409 (193), 406 (215) |
| `5e34037` | 387 (86), 387 (78), 385 (96) | 496 (366), 406 (197), 492 (364), all invalid: the generator started joins 40 to 62 ms late |

At a fifth of the audience, where neither generator is late, the two are within each other's spread. The protocol's join time was near the link floor from the
start; what improved at full scale is mainly the measurement.

## After the audit

The first version (`382ad1a`) and the commit that passed the audit (`d045c9b`), alternately on the same idle machine, seeds 1 to 3. All 24 runs were valid and had no violation.

| Scenario | Figure | `382ad1a` | `d045c9b` |
|---|---|---|---|
| `kickoff.yaml` | Join p99, ms | 383, 387, 381 | 381, 385, 383 |
| | Edge Gbit/s per core | 8.6, 8.3, 8.3 | 9.5, 9.0, 8.4 |
| The same at `viewers=0.2` | Join p99, ms | 406, 396, 391 | 409, 415, 396 |
| | Edge Gbit/s per core | 5.8, 5.8, 5.8 | 7.5, 7.2, 7.0 |
| `herd.yaml` | Join p99, ms | 196, 196, 196 | 196, 195, 196 |
| | Edge Gbit/s per core | 2.2, 1.9, 2.1 | 2.9, 2.5, 2.6 |
| `repair-spiral.yaml` | Bitrate ratio | 0.891, 0.897, 0.909 | 0.885, 0.895, 0.901 |
| | Edge Gbit/s per core | 8.5, 8.3, 8.2 | 9.7, 9.2, 9.3 |

The gain per core is that of [the worker's sleep](edge-send-path.md#sleeping-without-the-go-scheduler). Two figures are slightly worse in all three seeds: the scaled
join p99 by 3 to 19 ms, in a sample of only 1,150 joins, and the spiral's bitrate ratio by under 0.01. We did not look for the commits that cause them.

The final code (`84a9627`) differs from `d045c9b` only in a restart of the publisher, which these scenarios do not have. It ran two series:

| Series | `kickoff.yaml`: join p99 (over the floor), ms | `herd.yaml`: join p99, ms |
|---|---|---|
| While the virtual CPUs waited 38 to 106 s per round for their host | 404 (194) with 672 violations after the edge's death; 557 (449); 487 (346) | 199, 201, 204; the last run exited with 1, without a violation |
| Alternately with `d045c9b`, with waits of 2, 46 and 5 s | 383 (75), 385 (75), 379 (73) | 195, 199, 196 |
| `d045c9b` in that series | 383 (80), 385 (76), 377 (73) | 195, 195, and 239 in an invalid run |

The first series missed the targets, and two of its kickoff runs were valid by the benchmark's rules. Full-scale `kickoff.yaml` needs most of the 32 cores at its peaks, so it does not
survive a busy host. `repair-spiral.yaml` and `kickoff.yaml --scale viewers=0.2` met their figures in that same series.

## After the third pass of the audit

The second version (`e7fa51a`) and the final code (`eba826f`), alternately, seeds 1 to 3. All 24 runs were valid and had no violation. The virtual CPUs waited over 40 s for their host in the
second version's round with seed 2 and the final code's with seed 1, and under 8 s in the others.

| Scenario | Figure | `e7fa51a` | `eba826f` |
|---|---|---|---|
| `kickoff.yaml` | Join p99, ms | 379, 385, 377 | 383, 385, 377 |
| | Edge Gbit/s per core | 9.3, 8.9, 9.3 | 8.7, 9.5, 9.3 |
| The same at `viewers=0.2` | Join p99, ms | 406, 417, 396 | 406, 409, 392 |
| | Edge Gbit/s per core | 6.8, 7.7, 7.1 | 7.6, 7.8, 7.6 |
| `herd.yaml` | Join p99, ms | 196, 197, 195 | 202, 195, 196 |
| | Highest load ratio | 1.05, 1.05, 1.05 | 1.05, 1.03, 1.04 |
| `repair-spiral.yaml` | Bitrate ratio | 0.887, 0.900, 0.907 | 0.886, 0.894, 0.913 |

No difference exceeds the spread. One alternating run each of nine other scenarios, at `3b88d76`, had no violation and the same join times within 3%. In most of them the edges' Gbit/s per core
was 4 to 15% lower. Those edges are nearly idle, so the second timeline stream may show there; one run each cannot say.

`bench peer egress --parts peer --rounds 2` gave the edge 17.9, 16.4 and 15.5 Gbit/s per core before, and 19.6, 15.1 and 14.9 after, in alternating runs while the machine slowed down.
The ratios to nginx with TLS were 3.0, 3.4 and 3.6 before, and 3.7, 3.6 and 4.0 after. Five rounds of the final code on another guest gave 14.0, or 3.1 times nginx. The manual keeps its seven-round figure.
