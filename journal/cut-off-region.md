# A region that loses its backbone

## The problem

In `scenarios/cut-off-region.yaml` one region's servers reach each other and their viewers, but no other server. On 088b3df its viewers froze for the whole
partition: a stall ratio of 0.20 and 998 `live_lag` violations. Two things went wrong.

- An edge without heartbeats asked steering whether any other edge was ahead. Steering knew of none, because the summaries of other regions no longer
  arrived, and "no evidence" was the same answer as "late everywhere".
- Had the edges left, steering would have had nowhere to send the viewers, since it discarded a summary after one failed fetch.

## Telling a cut-off from an outage of the origin

Both look the same from inside: heartbeats stop on every node at once. The wrong guess in one direction freezes a region, and in the other it makes the whole audience search for an edge.

| Option | Verdict |
|---|---|
| Leave whenever the whole region lacks the stream | Simulated with 10 regions and 4,500 viewers: a 10 s outage of the origin caused 30,000 requests, and 1,300 to 1,900 moves. |
| Ask the nearest regions | Two neighbors that are cut off together would confirm each other. Not built. |
| Ask all regions | 4,680 connections that open in the same second as the origin fails. Not built. |
| **Ask the regions that have a replica** | The stream is late everywhere exactly when the replicas have no quorum. No move in the same outage, with one of those regions dead. |

"Late everywhere" now needs positive evidence: answers from at least half of those regions, newer than the loss. So there is no timeout to tune. The question goes
out at 750 ms, and a missing answer at 1.2 s is the verdict. A false verdict is cheap, because no edge admits the viewers and they keep their sessions.

Steering also has its own timeline now. Before, the evidence that a peer was ahead came from that peer's next report, up to 2 s later, and until then the reply told a cut-off edge to stay.

If two of the three regions with a replica die, the survivors cannot tell that from a partition. Their edges then ask viewers to leave, nobody admits them, and they stay
and are told that the stream is late, but they keep asking steering.

## Where the viewers go

| Option | Verdict |
|---|---|
| A new reply that says "ask another region" | The counts would be exact. It costs a round trip of a buffer that has about 0.3 s left, and stock HLS players need a second mechanism. Not built. |
| **Keep the last summaries** | No change to the protocol. The three candidates are in different regions, which covers a neighbor that has failed since. |

Simulated, with `go test ./internal/steering/placement -run 'LargeRegion/cut' -v`. The region has 40% of the audience, and its nine neighbors end at 75% on average. Three seeds, 2 s after the fault:

| Rule | Grants over demand | Fullest region | Viewers still in the cut-off region |
|---|---|---|---|
| Chosen: track enough regions for the whole audience, and draw by room | 0.97 | 1.01 | 0 |
| Track three regions with room, as before | 0.87 to 0.88 | 1.20, which is its slots | 450 of 2,700 |
| Fill the nearest region first | 0.94 to 0.95 | 1.06 to 1.09 | 0 |

A cut-off node gets no feedback. In a long partition its own placements make every tracked region look full, and it then draws among all regions by capacity.
The viewers that it has placed are not rebalanced until the partition ends, because they ask their home region. The host region's own viewers are.

## One stopped shield

Faster and surer leaving made two older weaknesses matter more.

- **A region's only shield.** The second timeline stream never used another region, so a pause of that shield left an edge without heartbeats for 750 ms, a search and a handshake.
  That is close to the 1.2 s at which it leaves. The second stream now uses another region whenever its own has no second working shield.
- **Slow fetches.** An edge counts as slow after slow transfers from two shields. A hung shield is one, and the shield that takes over its channels on cold connections can be the other.
  The first edge to report that was alone, and so lost its viewers. Edges now report a shield that has failed or recovered, and steering marks no edge as slow while most of its peers do.

The second is our reading of an earlier run with many channels in which 415 viewers moved. We could not repeat that run: `many-channels.yaml` with a paused or restarted shield moved
nobody on 088b3df either, twice, on 8 cores. The simulation has the case.

What failed: we first added a third stream that opened to another region after 700 ms without a heartbeat. It brought entries before the hung shields were suspect, so the fetches spent the
whole hedge budget on them and failed after 6 s. Marking them suspect fixed that, but raised the new connections of an overloaded edge from at most 62 to 104 per minute, which is the
[handshake storm](hedging.md) again. We had also taken the heartbeat interval for 500 ms from a comment; it is 250 ms, so the existing search already started at 750 ms.

## A test that passed only with its seed

`TestEdgeWithSlowFetchesLosesItsViewersOnlyIfFewAreSlow` had 45 failed cases in 40 runs with fresh seeds on 088b3df. We looked for the cause in the product, and found it in the test's model.
It read the reply 10 ms after sending a report that the simulation delays by up to 50 ms. With that corrected, 2 of 200 runs still failed. Our explanation is that two reports in one 10 ms step had the same uptime,
so steering rightly dropped the second. With distinct uptimes, 15 seeds of each case pass. The test now runs on several.

The remainder did show a weakness of the product: with extra reports 500 ms apart, one lost report made a slow region look like one slow edge. They are now 200 ms apart, inside the
300 ms that steering waits, and that wait starts when the report was taken and not when it arrived.
