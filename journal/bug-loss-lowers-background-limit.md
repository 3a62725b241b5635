# Loss on a wide path lowers the limit of replays and repairs

**Found by** a model that tested [that limit](bug-background-transfers-delay-live.md) independently, with real processes, BBR and no rate limit.

| Case | Fixed limits | Limit by duration | With the comparison |
|---|---|---|---|
| 24 ffmpeg replays, 100 ms, 3% loss: longest freeze | 2.3 and 2.5 s | 11.1 and 14.2 s, with lost segments | 2.1 and 3.3 s, none lost |
| A wiped replica, 150 ms, 3% loss: mean rate of the first 21 to 24 s | 21 MB/s | 3.2 and 3.6 MB/s | 15, 19 and 19 MB/s |

## Cause

The limit took every slow transfer for a full link. Loss slows each connection by itself, so fewer transfers were no faster, and each slow one renewed the hold.

## Fix

`loadComparison` keeps the mean rate of the transfers at the lowest concurrency, and that of the others. On a full link their ratio equals that of the counts, and under loss it is 1.
The link counts as full from the geometric mean of the two, bounded to 1.4 to 2, and after four samples. Until then the limit doubles as far as it is used.
A transfer of three target durations at a ninth of the base rate suffices alone, because a link that has collapsed completes no samples.

Below a round trip of 15 ms the duration still decides alone. Recovery from loss takes round trips, and the comparison has costs.

## Costs

The first is from real processes, and the others from the fluid model of the test, with 100 ms, 2 MB segments and 200 seeds.

- Ten native replays behind 50 Mbit/s and 80 ms leave live viewers 4.5 to 6.7 Mbit/s, against 6.6 to 8.4 by duration alone and 2.0 to 2.4 with fixed limits.
  The longest wait of a replay is 4.0 to 5.3 s, against 3.2 to 3.7 and 18 to 19. No live viewer stalled in these three, three and two runs.
- A long narrow link is probed after each hold of 5 s. One with room for a single transfer carries 1.4 to 1.8 on average.
- Four samples can mislead, which costs a hold. With rates that vary by a factor of 1.6 (one standard deviation), the mean count from 15 to 60 s was 16 in the median, at least 11.5 in 98% of the seeds, and 6.3 at worst.

## Test

`TestLimitFallsOnlyIfConcurrencySlowsTheTransfers`. Without the comparison its lossy paths have a mean count of 1.
