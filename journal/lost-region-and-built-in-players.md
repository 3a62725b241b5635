# Built-in players and a lost region

**Problem.** `peak-failures-broadcast.yaml` restarts a whole region, and had 76 violations. We classified those of two runs at a twentieth of the audience, half of the nodes and a tenth of the bytes, on 6 cores.

| Cause | Viewers before | After | Decision |
|---|---|---|---|
| A player without Content Steering retries until its edge is back, and resumes three target durations before the playlist's end | 15 | 1 | The restarted edge marks all but the newest two entries as skipped. |
| A rebalancing move lowers the second segment, because the new connection's slow start has overflowed the link's queue | 3 | | Such loss is ignored for two segments, unless the viewer has joined or failed over. |
| A built-in player has a segment request in flight when the region dies | 1 | 5 | No server can end that request. See below. |
| hls.js on a lossy link, or moved during the publisher's pause, is late for under a second | 0 | 7 | Rebalancing waits while the stream is late, which is not measured. The lossy links are open. |

**Skipping.** The edge cannot know how long it was down, so the rule is that of a ticket that names it first and is older than its process. A viewer that returns from another edge has such a ticket too, but needs at most
the newest two entries. For that reason the rendition is not halved as after a pause, which leaves a slow link at the top rendition late. Holding the first playlist until the next save was not built: it would delay every failover.

**A request in flight.** Media3 never abandons a download, and repeats it at its URL whatever the manifest says. When no machine of the region is left to take the address, nothing reaches that request,
and the player waits until the region returns or its application joins again. The player that follows the specification waits for its timeout of 10 s. An error on the new pathway would make our model of it
abort the request, as it does in hls.js, but in Media3 it would only exclude a working variant. We did not build that. The checker counts both, so **this scenario cannot be clean with these players**.

**The checker's exception** covered more than players that cannot leave: a join that began after the loss, and an application that had already joined again. Both have other URLs, and are now held to `silent_stall`.

## At the scenario's own scale

Seed 9101 had 116 violations on 32 cores, of which it used at most 58%.

| Violations | Viewers | Cause |
|---|---|---|
| 25 of `failover`, 29 of `silent_stall`, 34 of `live_lag` | Mostly Media3 and the specification's player | In those that we read, a segment request was in flight when the region died. They resumed after 10 to 11 s, or when it returned. Nine are of players without Content Steering, and were not read. |
| 26 of `live_lag` | 20 with hls.js, and 19 on mobile links | The first segments after the publisher's pause. In the two that we read, the lag lasted 0.5 and 0.8 s, and one had been moved at that moment. **This is open**, and not shown to be beyond a server. |
| 1 of `failover`, 1 of `live_lag` | hls.js | A rebalancing move lowered a rendition, and a join on a lossy link was late. |

Only a packet from the dead region's address could end such a request. Another region cannot send one, because networks filter foreign source addresses, and moving the prefix is a matter of routing.

In a run of 200 viewers, the only violation at a pause was another one: hls.js joined 0.1 s before the backlog was saved, played all of it, and stayed beyond the limit.
