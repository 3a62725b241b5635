# A node whose link loses a fifth of its packets

## Problem

The campaign's `packet_loss` fault drops 20% of a node's packets in each direction. Two viewers of such an edge once waited 5.3 and 5.8 s for a segment, against
the 5 s of the `progress` check. We then exempted those viewers from the check. This page is about fixing the product instead, and removing the exemption.

## Making it frequent

We replaced `roundShapes` in `test/campaign/plan.go` by five rounds, each with `packet_loss` on one node of one role: extended by 12 s with a fitting surge, plain,
extended by 32 s, plain with a fitting surge, and extended by 12 s. A run has 8 or 10 faults, and the exemption was removed.

A *wait* is the time from one segment or skip to the next, counted from the start of the fault at the earliest. It is normally 2 s. The tables take the longest wait of each
fault, among the viewers of the lossy edge or, for another role, among all viewers. HLS viewers are left out, as in the check. Four or five runs shared 4 vCPUs of an AMD EPYC guest
with Linux 7.3, whose default congestion control was BBR. Five runs saturate those cores in a surge, which adds noise to the tables of options. The results at the end are from four.

Before any change, 1 of 24 faults on an edge failed, with a wait of 14.2 s. So did 3 of 40 faults on a replica, which no campaign had shown yet.

## Causes

**TCP cannot carry a segment at this loss.** In 272 samples of `ss -ti` on connections between nodes that had data queued, the median retransmission timeout was 408 ms at a
smoothed round trip of 9 ms, and 40% had a congestion window of one packet. We then timed transfers by themselves: 40 warm connections in a network namespace, up to 12 transfers each,
with 20% loss of single packets in both directions. A connection was given up after 6 s.

| Connection | 100 kB: median | Over 1.5 s | 2 MB: median | Over 1.5 s |
|---|---|---|---|---|
| CUBIC | 2.4 s | 64% | over 6 s | 100% |
| BBR | 0.98 s | 37% | over 6 s | 100% |
| BBR, `TCP_THIN_LINEAR_TIMEOUTS` | 0.70 s | 24% | over 6 s | 100% |
| BBR, `TCP_RTO_MIN_US` of 20 ms | 0.12 s | 6% | over 6 s | 100% |
| BBR with both | 0.12 s | 3% | 4.2 s | 93% |

No option rescues a segment of real size. The campaign is milder than this, because its segments have at most about 240 kB and its filter drops whole offloaded bursts.

**Small messages still pass.** The edge's timeline stayed current, so no viewer ever moved. A lossy leader passed enough heartbeats to stay in office for 10 s and more.

**Replay starved.** All four violations on the edge were replay viewers, and each resumed only when the fault ended. An edge refuses replay fetches while a live one is
overdue, and on this link one nearly always is.

**A viewer waited for its rendition too long.** It fell back to the lowest only with 0.5 s of buffer left, although that one is prefetched. That put live waits at up to 4.4 s.

## Options for an edge

Seeds 1 to 3; fewer faults mean fewer seeds. Each row is one change to the original, unless it says otherwise.

| Option | Faults | Longest wait: median | 90th percentile | Maximum | Waits over 3 s, per fault | Verdict |
|---|---|---|---|---|---|---|
| None | 24 | 3.5 s | 4.2 s | 14.2 s | 5.1 | |
| None, on CUBIC | 16 | 4.3 s | 19.5 s | 28.1 s | 12.4 | CUBIC is the usual default, so **nodes now ask for BBR**. |
| Hedges without a budget | 8 | 3.8 s | 5.5 s | 5.5 s | 5.8 | Every connection has the same loss, and the budget is what [prevents a handshake storm](hedging.md). |
| Minimum retransmission timeout of 20 ms | 24 | 2.7 s | 4.4 s | 5.0 s | 1.0 | Rejected; see below. HTTPS viewers then wait longest. |
| The same, and 50 ms towards viewers | 24 | 3.1 s | 3.7 s | 5.4 s | 1.1 | Rejected with it. |
| Fall back to a lower rendition | 8 | 3.3 s | 5.8 s | 5.8 s | 3.9 | **Chosen.** Live waits end at 3.8 s, but replay still starves. |
| Leave after any fetch of 900 ms | 24 | 2.8 s | 3.9 s | 4.5 s | 0.7 | It also moved 9 viewers of healthy edges when a replica was lossy, and would empty a region behind slow shields. |
| Leave if steering agrees, on CUBIC | 16 | 3.2 s | 4.4 s | 5.3 s | 2.5 | **Chosen.** |
| Leave if steering agrees, with earlier retransmissions | 24 | 2.6 s | 3.7 s | 4.4 s | 1.0 | The edge left in only 2 of the 24 faults. |
| Leave if steering agrees, and fall back | 24 | 3.3 s | 3.7 s | 4.1 s | 1.7 | The chosen set. |

### Leaving

The danger is a mass move, because a slow origin or shield tier makes every edge slow. Three conditions guard against it.

- Only the shield's own transfer is timed. Each `102 Processing` restarts the clock, so a slow origin does not count.
- Two different shields must have been slow within 10 s, so one faulty shield does not count.
- Steering must agree. It waits 300 ms for the other edges' reports, and agrees only if at most one edge or an eighth of those with viewers is slow, and another has a free slot.

The report gained one field, and the answer reuses `peers_ahead`. An older steering node never agrees and an older edge never asks, so a mixed deployment behaves as before.
Without an answer the edge stays. That is the opposite of the rule for a stale timeline, because a slow edge still serves.

### Falling back

A viewer that has waited a quarter of a segment for a fetch, and has less than one segment of buffer, gets the highest lower rendition that is ready, or else the lowest.
In the delivery simulation with a top rendition that never arrives, segments then arrive with over 1.5 s of buffer instead of 1.0 s. A fetch of 1 s changes nothing.

### A wrong guess: retransmit sooner

The first table of transfers made a 20 ms minimum timeout look like the whole fix, in one line. It did shorten an edge's waits. But with it a lossy *replica* was much worse (next table).
Heartbeats and health probes now arrived on time, so elections and the publisher's failover stopped firing, while segments still took seconds. TCP's slow recovery had been our failure
detector by accident. The option also needs Linux 6.15. Commit 259cd63 has it.

## Options for a replica

| Option | Faults | Longest wait: median | 90th percentile | Maximum | `progress` violations | Skips |
|---|---|---|---|---|---|---|
| None | 40 | 3.4 s | 4.9 s | 7.5 s | 44 | 7 |
| Earlier retransmissions | 24 | 3.9 s | 6.9 s | 10.0 s | 66 | 33 |
| Hand over, with earlier retransmissions | 32 | 2.9 s | 4.7 s | 5.3 s | 12 | 0 |
| **Hand over** | 32 | 2.8 s | 3.5 s | 3.8 s | 0 | 0 |

The last two rows also have the edge's fallback. It cannot explain the gain, since the long waits were for the save itself.

Replicas send to each other at least every 100 ms. One that has seen a gap of 250 ms from both peers within 5 s takes the fault to be its own, and says so in its report. If a peer
has no such gaps and a working disk, the replica hands over its leadership and refuses uploads, as it does for a stalled disk. If all three are lossy, nothing changes.
When the publisher repeats an upload elsewhere, the third replica also abandons its copy from the first. We measured these two changes only together.

Hedging a slow upload in the publisher was not built. It doubles the traffic on a slow uplink, and every upload would still pass through a lossy leader.

## A shield

Hedges already cover live viewers. But with the changes above, one replay viewer waited 5.6 s in 16 faults. A replay fetch that made any progress was hedged only after 5 s,
which is more than the viewer's buffer. It is now hedged after 1.5 s, from a budget of its own, so that replay cannot use up the hedges of live fetches.

## Results

The longest wait of each fault, without the exemption. Seeds from 101 on are new, except that seed 101 had shown the shield's failure.

| Lossy node | | Seeds | Faults | Median | 90th percentile | Maximum | Violations |
|---|---|---|---|---|---|---|---|
| Edge | Before | 1 to 3 | 24 | 3.5 s | 4.2 s | 14.2 s | 4 |
| | After | 101 to 104, 201, 202 | 56 | 3.1 s | 3.7 s | 4.6 s | 0 |
| Edge, on CUBIC | Before | 1, 2 | 16 | 4.3 s | 19.5 s | 28.1 s | 14 |
| | After | 1 | 8 | 3.0 s | 3.3 s | 3.3 s | 0 |
| Shield | Before | 1 | 8 | 3.3 s | 4.5 s | 4.5 s | 0 |
| | After | 101, 201 to 203 | 32 | 2.8 s | 3.5 s | 3.6 s | 0 |
| Replica | Before | 1 to 5 | 40 | 3.4 s | 4.9 s | 7.5 s | 48 |
| | After | 101, 201 | 16 | 2.9 s | 3.6 s | 3.7 s | 0 |

The edge's seeds 101 to 104 and the replica's 101 preceded the change to replay hedges. One wait on an edge exceeded 4 s, that of an HTTPS viewer. No viewer moved while a shield or
replica was lossy.

## Cost

Old and new alternately, on 4 vCPUs. No edge left as slow in any of these runs, and none had a violation.

| `spillway bench scenarios/…` | Before | After |
|---|---|---|
| `kickoff.yaml --scale viewers=0.1,nodes=0.5`, seeds 1 to 3: join p99 | 445, 394, 404 ms | 445, 391, 413 ms |
| The same: bitrate ratio | 0.970, 0.966, 0.970 | 0.968, 0.965, 0.968 |
| The same: moved viewers, with one edge killed | 149, 145, 140 | 146, 137, 142 |
| `stampede.yaml`, one run: origin fetches per segment, for 2 regions; moved viewers | 1.91; 0 | 1.95; 0 |
| `shield-failures.yaml --scale viewers=0.5`, one run: the same | 2.01; 0 | 2.00; 0 |

These runs preceded the change to replay hedges, and have no replay viewers.

## Limits

- Viewers on the tunnel [leave by themselves](slow-edge.md).
- With the campaign's small segments an edge leaves late: after a median of about 14 s in the faults in which it left at all. The fallback carries its viewers until then.
  On CUBIC it mostly left after 3 to 6 s. By the first table, real segment sizes should make it leave at the first segment; we did not run that.
- An edge that is still lossy returns after 10 s without a slow transfer, takes new viewers, and leaves again.
- When all four shields of the campaign were lossy at once, the first edge of a region to notice left until a second one did: 17 departures and 515 moves in 8 such rounds,
  with waits of up to 10.1 s. With 3 edges in a region, the one that may leave is a third of it.
- Loss on an edge's links to its viewers alone starts no move. Repair covers it, and steering [avoids that edge](network-quality.md) for new joins.
- While the test machine was saturated, three viewers on the emulated mobile link waited 5.1 to 5.5 s for a transfer, two of them on a healthy edge. Each followed stalls of the process that emulates
  that link. We suspect the rate controller's response to a delay spike, and did not confirm it.

## Regression tests

| Fix | Test |
|---|---|
| BBR | `TestSocketOptionsReplaceCongestionControlWithBBR` |
| Falling back | `TestLateFetchLowersRenditionBeforeTheBufferIsUsed` |
| Leaving | `TestSlowLinkIsDetectedUntilItRecovers`, `TestUpstreamFaultIsNotDetectedAsSlowFetches`, `TestEdgeWithSlowFetchesLeavesOnlyIfItsPeersAreAhead`, `TestEdgeWithSlowFetchesLosesItsViewersOnlyIfFewAreSlow` |
| A lossy replica | `TestLeaderWithLossyLinkHandsOverAndRefusesUploads`, `TestUploadThatLeavesLossyFollowerDoesNotWaitForItsCopies` |
| Replay hedges | `TestReplayLeavesSlowShieldWithinOneSegmentDuration` |
| The tunnel | `TestStreamViewerLeavesLossyEdge`, `TestStreamViewerStaysThroughPauseThatDoesNotFailAnEdge` |
| No exemption | `TestCheckRecord`, "announced stall on a lossy edge" |

## A cancelled fetch counted as slow

`TestUpstreamFaultIsNotDetectedAsSlowFetches` failed in 17 of 368 runs under the race detector, and about as often at commit 088b3df. We first suspected that the test's restart of the replicas
left the shields behind, but a pause after it changed nothing. A "102 Processing" response could arrive after a fetch had timed out, and restarted that fetch's timer. With the timer ignored
after the return, 401 of 401 runs pass.
