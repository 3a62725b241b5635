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
