# What viewers see

## Problem

With the publisher stopped and every viewer frozen, the dashboard stayed green and said "100% on rendition 4". It showed only what servers sent.
A restarted steering node gave 9 x 10^18 joins/s, moves counted as joins, and a region without steering halved the audience without a warning.

## Where the figures travel

| Option | Cost at 6 million viewers | Result |
|---|---|---|
| Viewers post beacons to a collector | A new tier for 600,000 requests/s at one beacon in 10 s | Rejected without building. It is also too slow for an alarm within 5 s. |
| The edge infers everything from feedback | None | Rejected: it cannot see retries before the attach, or a stall between two edges. |
| A report inside existing feedback (chosen) | No new datagram. 250 ns on the edge, once a second for each viewer. | 1.0% of the edges' CPU time in `matchday.yaml` with HLS viewers (6 of 616 samples), 0.6% in `kickoff.yaml` (1 of 180). |

The counters in a report are cumulative within a session, so a lost one costs nothing. After a failover the viewer repeats what it sent since the
old edge last delivered media, because that edge may not have passed it on.

## Windows instead of counters

The absurd rate came from a difference between two counters across a restart. Guarding each difference would have left the kind of fault in place.
Edges now send sums over the last 6 s. Those add up across edges without any state, so `spillway status` needs one poll, and it shares all its code
with the dashboard. The price is that rates are smoothed over 6 s. Prometheus still gets counters, since it handles resets.

Steering merges its edges' groups and keeps one total per edge, so a status does not grow with edges times channels.

## False reports

The first limit was "no more than the session's age". A viewer could then stay silent for an hour and claim the hour at once, which outweighs
600 honest viewers in one window. Each counter now has a token bucket of 30 s.

## Viewers that never get in

They reach no edge, so 220 viewers for 130 slots showed "99 ms p99". Tracking them by session would need a table that an overload makes large.
By Little's law their number is the sum of the retry delays that steering hands out per second: the page showed 87 to 91 for a true 90.
Their wait so far travels in the join request.

## Stock players

They report nothing, so the edge models the playhead. The benchmark's HLS viewers, whose real playhead is known, showed how wrong the first model was.
All rows are `matchday.yaml`, as dashboard / report. The first is at half scale and the others at 0.3.

| Model | Peak audience | Start p50, ms | Start p99, ms | Stall ratio |
|---|---|---|---|---|
| The first | 685 / 496 | 490 / 238 | 4,635 / 2,316 | 0.0217 / 0.0055 |
| Three corrections, below | 338 / 300 | 177 / 169 | 956 / 1,072 | 0.0111 / 0.0026 |
| No stall across a gap in the observations | 343 / 300 | 169 / 162 | 951 / 1,062 | 0.0008 / 0.0015 |
| The same, another seed | 354 / 300 | 165 / 158 | 1,086 / 1,370 | 0.0036 / 0.0063 |
| The newest segment's age counts in a failover's stall | 338 to 352 / 300 | 147 to 155 / 139 to 141 | 778 to 986 / 1,030 to 1,384 | 0.00004 to 0.0016 / 0.00003 to 0.00016 |

The three corrections went in together, but each affects its own column:

- **Audience.** A session outlives its player by 8 s, which is 40% of a 20 s visit. A player now leaves the audience after 2.5 s without a request, unless it is in trouble.
- **Start time.** Browsers get their first segment from steering, so the edge was timing the second. Steering now counts those starts. A write also
  returns long before its bytes arrive, so the clock stops when the kernel has them acknowledged.
- **Stalls.** The model lacked the segments that steering had sent.

The 7.8% of stalls that then remained at the end of a run looked like a buffer that was too short. It was the paused edge: on resuming, it charged its own 10 s to
viewers that had long moved. The last row's change was meant to close the gap of the two rows before it. HLS failover became faster at the same time,
so its gain is unknown, and it may be the cause of the one run that is ten times too high.

The target of 10% is missed for the p99, the peak and the stall ratio. Our explanation for the p99 is a lost first TCP packet, which costs 1 s before any server
knows of the viewer; we did not trace single joins. For native viewers the figures are the viewer's own: in two `kickoff.yaml` runs the page had a p50 and p99 of 50 and 159 ms and of 49 and 155, and the report 52 and 163, and 50 and 152.

## A fault that only the browser test found

After a restart, a steering node copies its edges' reports from a sibling, without the playback figures. They looked current, and the page showed 14 of 24 viewers
as complete. A report now says whether it has those figures.

## Agreement within 10%, with refusals

The agreement test's resolutions had been set from its results, it skipped the peak, and no run had a refusal. With a limit of 10% and a scenario of 220 viewers
for 130 slots, these causes appeared. Figures are dashboard / report.

| Symptom | Cause | Change | Result |
|---|---|---|---|
| Refusals 1,483 / 902 for native viewers, but 887 / 886 for HLS | Steering counted every copy of a join request. | It skips what the placer knows as a repeat. | Half HLS: 1,183 / 811 became 954 / 900. Edges' refusals and copies to a second node still count. |
| Under overload, HLS peak 130 / 150 and stall ratio 0 / 0.069 | Players started on steering's pathway, and then no edge admitted them. They froze where no server saw them. | No start pathway for a join that may be refused, as for a native viewer's first part. Such a join pays for the edge's handshakes. | Half HLS: 130 / 144 and 0 / 0.055 became 130 / 130 and 0 / 0. |
| Peak and stalls after an edge's pause | The edge kept its sessions, and took the reports and requests in its sockets for current ones. | A gap of 2 s in the supervisor's heartbeat invalidates all contact until 0.5 s later. | In a simulation with 5 remaining viewers, 42 became 5. |
| Start p99 low | The handshakes counted as two round trips, whatever was lost. | Steering measures their delay, and the ticket carries it. A lost SYN and a refused attempt stay unseen, so the page writes `≥`. | 11 to 19% low in the three valid runs with a finite p99, against 4 to 44% in older runs on a quieter machine. |

Not kept:

- A second cache of refused requests gave 960 / 915, but duplicated the placer's table of repeats.
- Holding back only the sessions that had expired during a pause was not built: queued feedback renews them.
- A table of refused HLS subjects, for their wait, was not built: a retry goes to another steering node.

What is still wrong, in five valid `matchday.yaml` runs at 0.15 to 0.3 of the viewers:

- **The peak is 7 to 13% high.** Blaming the pause for all of it was a wrong guess. A stock player that has left counts for a mean of 1.5 s more, which is 5% of this
  audience, and a maximum adds the noise of that. We did not trace single viewers. The close of a player's last connection would be an earlier signal; it is untried.
- **The stall ratio is no strict bound.** A moved player's stall now counts from a lag of 4 target durations instead of 3.5. The ratio was 0 to 5% of the report's in three runs,
  and 39% and 43% above it in two. The cause of the excess was not found.

Most runs were invalid because the generator was late. In those, the median start was up to 56% low, and many joins never finished, which no server sees.
One invalid run without stock players had a p99 of 2,398 / 3,303 ms and a stall ratio of 0.027 / 0.031, with no `≥`.

## Showing only what servers know

Figures are dashboard / report, on 6 cores of a busy machine.

| Symptom | Cause | Change | Result |
|---|---|---|---|
| Rehearsal's start p99 946 / 831 | Buckets were 19% wide, and the tail has one sample in each, so interpolation did not help. | Buckets of 9%, and their middle | 994 / 932, 994 / 923, 912 / 923 |
| Joins 515 / 564 | The newest window's events had been in only half of their polls. | The totals repeat that window. | 550 / 564, 594 / 593, 570 / 572 |
| Peak 222 / 200 | A player that left during a download counted until its session's timeout, without the correction. | Every departure has it. | 207, 211 and 217. The first version also subtracted a resumed edge's stale sessions, and showed 156. |
| Stall ratio 0 / 0.0005 | No server sees a stock player's short stalls. | Below 1% the ratio omits them and says so. The test compares it with the native viewers'. | 0 / 0 in all runs but one, which had 0.000012 / 0.000010 before the totals repeated the newest window. |
| Under refusals, start p50 80 / 259 | A stock player's earlier attempts are unknown, and the report gives viewers that never start an infinite time. | The totals then cover apps only. The test reads the finished starts from the history. | 57 / 58 |
| Refusals 973 / 884 | An app that an edge refuses tries the next at once. | The totals omit those. Omitting all of the edges' gave 771 / 897. | 890 / 902 |

The agreement test therefore no longer covers stock players' stalls under 1%, their start times after refusals, or starts that never finish. The page claims none of them.

Still wrong:

- The p99 of `matchday.yaml` is its sixth slowest start. It was within 8% in seven runs, and 15% low in one; we suspect lost SYN packets, and did not trace it. A rehearsal on 4 saturated cores had it 16% low.
- When 70 of 130 viewers leave at once, the audience reads 45 instead of 60 for 4 s, because the correction assumes that departures continue.

## The dashboard's figures beside the report's

Each cell is the dashboard's figure / the report's, on 6 cores of a busy machine. The rehearsal plays `matchday.yaml` against a deployment from `spillway init`.
`refusals.yaml` has 220 viewers for 130 slots, half of them stock players.

    go test ./cmd/spillway -v -run Agrees -agreement "../../scenarios/matchday.yaml --scale viewers=0.2"

| Figure | `kickoff.yaml` at 0.1 | `matchday.yaml` at 0.2, worst of 3 | Its rehearsal, worst of 3 | `testdata/refusals.yaml` |
|---|---|---|---|---|
| Peak audience | 601 / 600 | 217 / 200 | 206 / 200 | 130 / 130 |
| Joins | 612 / 583 | 550 / 564 | 565 / 563 | 169 / 170 |
| Start time p50, ms | 48 / 51 | 136 / 132 | 136 / 129 | 57 / 58 in apps |
| Start time p99, ms | 161 / 160 | **≥ 836 / 980** | 994 / 923 | 14,590 / 15,103 in apps |
| Stall ratio in apps | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |

The test allows 10%, and the bold cell's run failed it. No server sees [all of a stock player's delays](../docs/reference/monitoring.md#stock-players).
