# Replays and repairs fill the links of live segments

**Found by** a model that tested the core independently. Three scripts show it with real processes and `tbf` links.

| Script | Before | After |
|---|---|---|
| `replay_load_on_origin_freezes_live`: 60 replays, replicas with 40 Mbit/s | A live viewer of another region stalled for 15.3 s, and saves took up to 8.7 s. | No stall, and at most 0.8 s. |
| `replay_demand_stalls_replays_and_lowers_live`: 8 replays, a region with 50 Mbit/s | All 8 stalled, for up to 15.3 s. The live viewer was lowered for 12 of 16 segments. | No stall, and no lowered live segment. |
| [`replica_repair_starves_replay_of_its_region`](bug-repair-starves-replay.md) | Replays got 3 or 4 of 15 segments. | 15 of 15. |

Each cell is one run, on five cores that other work shared.

## Causes

- TCP divides a full link by connections, and the limits were fixed: 32 replays for each shield, 16 for each edge, and 16 repairs.
- An edge chose a replay's rendition by the viewer's link alone. After a late fetch it sent the lowest, and asked for the highest again with the next segment.
- An overdue live fetch refused every replay, even one of 100 kB.
- A replay that both shields had refused went to another region's shields, through the same full link.

## Design

A replay or a repair is a segment like a live one, so its own duration says what a live transfer would get. `background.Limit` keeps that under 450 ms plus five round trips,
counted from the first byte. It runs at the receiver, needs no change of the protocol, and so protects an upgraded node's path from its first start.
[The manual](../docs/reference/distribution.md#live-before-replay) has the rules.

A delay-based sender, like LEDBAT, was not built. A segment fits the socket's buffer before the first sample, replay shares its connections with live, and a policer gives no delay.

## Steps

Each row adds to the one before, and ran `replay_demand_stalls_replays_and_lowers_live` once unless it says otherwise.

| Step | Replays that stalled for over 2 s | Lowered live segments of about 17 |
|---|---|---|
| The limit, from 4; the shortest first; a ceiling on the bitrate | 7 of 8 | 3 |
| From 2; growth scaled to the longest rendition; no other region after a long queue | 0 | 3 |
| A fast transfer can lower the limit too; a far shorter one may pass | 0 | 3 |
| No long transfer starts from 0.1 segments before a save to 0.2 after it (3 runs) | 0 | 6, 0, 0 |
| Until 0.3 after it; the round trip from response headers (3 runs) | 0 | 0, 0, 0 |

**Wrong guess: a fast transfer proves room.** Every native replay begins with the lowest rendition, whose segments are fast at any concurrency. They raise the limit just before all viewers ask for the highest.

**Wrong guess: one transfer is few enough.** Two shields with one each leave a live segment a third of the link. A trace showed it passing 900 ms, after which its two hedges tripled its own bytes.

**The health check overstates the round trip**, because the first includes a handshake. In a trace, 250 kB in 24 ms took the limit to 32, which only that allowance explains.

## Results

Each script passed five of five runs. In one of those of `replay_demand_stalls_replays_and_lowers_live`, the live viewer was still lowered for 3 of 16 segments.
In those of `replay_load_on_origin_freezes_live`, the longest save took 0.6 to 1.2 s, and the live viewer got up to two `StreamLate` notices without a stall.

Links with room are unaffected, in one or two runs of each version on five shared cores:

| `spillway bench` | Before | After |
|---|---|---|
| `replay-window.yaml --scale media=0.05`: start p99; bitrate ratio | 133 ms; 1.000 | 128 ms; 1.000 |
| `kickoff.yaml --scale viewers=0.05,nodes=0.5`, seeds 1 and 2: start p99 | 159, 159 ms | 164, 160 ms |
| The same: failover p99 | 2,434, 2,540 ms | 2,730, 2,491 ms |
| `broadcast.yaml` at that scale: start p99; failover p99 | 674 ms; 2,763 ms | 684 ms; 1,766 ms |

## Costs

- On a link with room for at most two transfers, the renditions above the lowest start in only 60% of the time.
- A node starts with 2 slots. They double with each fast transfer, so the first burst of replays from a distant origin waits for a few more round trips.
- A duration alone misjudges a lossy path, so [a long path needs further evidence](bug-loss-lowers-background-limit.md).
- Stock players are not lowered by the edge. One that cannot step down waits up to three target durations for a refused segment.
- Each shield has its own limit, so a link with room for fewer transfers than it has shields behind it still delays live segments.

## Tests

`TestReplaysCrossAFullLinkOneAtATime`, `TestOnAFullLinkOnlyALongReplayWaitsForTheLiveSegment`, `TestLateReplayLowersTheMaxBitrateUntilTheLinkRecovers`, `TestLowestRenditionIsReplayedWhileALiveFetchIsSlow`,
`TestOnlyAReplayIsLimitedToWhatTheFeedCarries`, `TestPinnedPlayerWaitsForAReplaySegmentThatWasShed` and `TestRepairsKeepToTheirLimit`, all in simulated time, and the three scripts.
Simulations of many viewers through whole relays depended on the order of goroutines, so each rule has a test with one or two transfers. `go test ./internal/distribution/relay -replay-load` adds those simulations.
