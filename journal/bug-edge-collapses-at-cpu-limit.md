# An edge at its CPU limit stopped the HLS viewers that it had

## How it showed

A benchmark between machines stopped 9,622 of 26,000 HLS players for good. A model that tested the edge's limits independently reproduced it with
edges on one core and the modelled players, with two audio tracks and 8 to 160 kbit/s:

| Case | Trigger | Before, one run each |
|---|---|---|
| Shortage | The edge is 60% busy, loses 45% of its core, and half as many viewers again join. | 361 of the oldest 780 stopped, and 755 waited over 5 s. |
| Pause | The edge is 65% busy, and the publisher pauses for 12 s. | 536 of 1,600 stopped, and 901 waited. |
| Failover | One of three edges dies, each 45% busy. | 488 of 2,400 waited. |
| Slow edge | One of those loses 65% of its core. | 8 of 3,000 stopped, and 560 waited. |

It also saw a burst of reloads evict 98% of 2,400 sessions, and a mass rewind leave half of the viewers without an answer.

## Causes and fixes

| Cause | Fix | Test |
|---|---|---|
| The CPU's limit cut the capacity to the floors, and listed segments were paced at that rate. An HLS viewer's cost is in its requests, so that saved nothing. | The limit applies to grants, and pacing follows the link. A viewer keeps a sixth of its fixed cost as bit rate. | `TestProcessorLimitDoesNotPaceListedSegments`, `TestProcessorShortageShedsTheNewestAndKeepsRenditionsThatCostLittle` |
| Connections were reset after 0.5 s in one queue, and each refusal closed its connection. Players retried at once, 3,000 times a second. | Three queues, and a wait of 8 s. Only the ledger refuses, and the connection stays. | `TestConnectionPassesThoseThatWaitAtAnotherGate`, `TestRefusedViewerGetsRetryAfterAndKeepsItsConnection` |
| Work was bytes and media time, so a viewer that only reloaded counted as none. | Requests, parts of held reloads and connections are work. A viewer's lasting cost is its mean request rate. | `TestSessionsWithoutSegmentsCountByTheirRequests`, `TestHLSSurgeStopsBeforeTheProcessorSaturates` |
| A burst counted as too many viewers, and media was due to sessions that had asked for none. | For 15 s, a deficit sheds nobody if the lasting work fits. | `TestBurstOfConnectionsShedsNobodyAndLeavesRoomForMoves`, `TestNoMediaIsDueToAnHLSSessionBeforeItAsksForASegment` |
| Steering took shed viewers for turnover, and sent as many newcomers to the edge. | The report counts only departures that made room. | `TestDepartureFromASaturatedEdgeIsNoTurnover` |
| A viewer whose request waited in the edge looked silent, and lost its slot. | Timeouts allow for the queues. | `TestTimeInTheEdgesQueuesFreesNoSlot` |
| A player that joined while the other edges offered no slot had one pathway, and a pinned player has none. Both stopped when they were shed. | The first gets a full edge as its second pathway, and the second a redirect. | `TestPlayerWithOneEdgeGetsAFullNeighborAsItsReserve`, `TestEvictedPinnedPlayerIsRedirectedToAnEdgeWithRoom` |
| Replays that filled their buffers, and evicted players that tried every variant, took the turns of the others. A segment that waited for 1 s was abandoned. | The first two can be overtaken, and a backlog collects in the playlists. | `TestPriorityAndAddressFollowTheSession`, `TestRequestsPassInTheOrderOfTheirPriorities` |
| HLS viewers missed no media while their requests waited for up to a second, so the edge shed nobody until they abandoned requests. | A queue of requests that stands for 3 s counts as a deficit if the lasting work does not fit. Without that condition, successors at 60% shed a tenth after a takeover. | `TestStandingQueueOfRequestsShedsWithinSecondsOnlyIfTheLastingWorkDoesNotFit` |

## What we tried

Cells are the viewers that waited over 5 s, in one run each on a shared machine. For the shortage they count the oldest half, about 650.

| Version | Shortage | Pause | Failover |
|---|---|---|---|
| The first three fixes, with one queue in the kernel's backlog and 10% of the time for handshakes | 0 | 0, 0 | 17 |
| Each connection waits in its own goroutine; admitted addresses have their own gate; 30% | 340 | 75 | 101 |
| That, with 50%, and starting viewers' requests first | 562 | | 308 |
| That, and playlists behind segments | 638 | 601 | |
| Waiting connections are only descriptors; an address's third connection gets 10% | 572, 679 | 0 | 132 |
| That, with a standing queue of requests counted as saturation, and without playlists behind segments | 176 | | |
| That, without starting viewers first | 0 | | 18 |
| That, with 15 to 25% for handshakes | 0, 25, 0 | 0 | 1, 1 |
| A connection that replaces a closed one is no surplus | 404, 174 | | 284, with a quarter more viewers |
| Segments overtake playlists beyond 0.2 s; repeated refusals wait for 4 s | 121 | | |
| A standing queue sheds after 3 s; refusals in order of arrival | 10 | | 26 |
| 40% for newcomers' handshakes, 20% for admitted viewers'; refusals rank as segments | 0, 73 | | 14 |
| That, with repeated refusals overtaken for 3 s | 0, 0, 0 | 254, 253, both at 73 to 75% load | |
| **That, with 10% for admitted viewers' handshakes and 5% for surplus ones** | 0 | 0 | 323, with refusals after a slow window |
| **That, with a limit for moved viewers that rises again within a burst** | | | 266, with a quarter more viewers |

Other programs changed the speed of the cores by up to a quarter between runs, so neighbouring rows do not differ beyond their spread.
In the failover, up to 18 built-in players wait 10 s for a request that was on its way to the dead edge, whatever the survivors do.

Our wrong guess was that an admitted player's new connection should be served quickly. A player dials whenever its connections all wait for responses, and then
uses whichever is free first. Any backlog thus brings two or three connections per viewer that nobody needs, each worth about four requests. In goroutines they also
quadrupled the stacks, and a garbage collection then took 1 s. For the same reason, any order among a player's own requests made it dial more.

The detector of idle time looks for a moment without a runnable goroutine. With ordered turns it found one in most intervals of a saturated edge, which then reported
55% utilization and shed nobody for 25 s. A request gate that is never empty now counts as saturation too.

A collection takes 170 ms of every 2.3 s on such a core, so one window can understate the capacity by a third. A successor at 60% refused moved viewers for that reason.
Its limit for them now follows a mean over 10 s, while the room that it offers steering still follows the lowest window.

## What remains

The edge has two stable states. Once requests wait about 1 s, players abandon them and dial, and the same CPU time serves half as many viewers for 10 to 20 s.
On half a core, one garbage collection stops all requests for 0.4 to 0.8 s, which can be enough. With 55% of the core taken instead of 45%, four earlier versions all failed the shortage.

A successor takes about 400 connections a second on one core. With 500 moved viewers for each, the last of them wait 5 to 8 s, and so do most viewers of a takeover.
A mass rewind left 10 and 18 of about 1,200 viewers without an answer for 5 s while admitted viewers' handshakes had 25 to 50% of the time, and 182 with 10%.
The pause needs the lower share. A higher one only for an address whose connections have all closed is the next thing to try.

With [cheaper requests](hls-request-cost.md), 3,000 players take about half a core. After the pause, 1 of them waited over 5 s at a load of 45%, and 808 at 58%; none stopped. They dial 4,000 connections a second
for about 10 s, which brings the edge to its limit of descriptors. After a mass rewind 281 of 3,250 had no answer for 5 s. The shortage and the burst of reloads pass. Each is one run on a loaded machine.

With joins that rose to three times the limit of an edge that was 54% busy, none of its 1,280 viewers and none of the 963 admitted newcomers stopped or waited over 5 s, in one run.

The edge sheds about a fifth more viewers than it must. While a shortage lasts, it probes for its end by admitting newcomers, and sheds some of those again.

## Cost

A connection that waits for its handshake is now in the process, and no longer in the supervisor's backlog, so a restart of a saturated edge loses it.
Additional viewers behind one NAT address count as its surplus connections, which get 5% of a busy edge's time where all had 10% before, and 1.25% on a full edge.
