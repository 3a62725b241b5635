# The lag limit behind an edge that has lost the timeline

## Problem

The fault campaign found four `live_lag` incidents in about 1,000 faults. In each, the viewer's edge was or had just been partitioned, and the viewer jumped
up to 1.9 s late. We suspected TCP's retransmission backoff, and for a while documented the violation instead of fixing it.

## Making it frequent

The incidents shared two conditions: an edge without its shields, and no room elsewhere. A campaign of only such rounds (two edges isolated, cut from their shields
or muted for 3 to 9 s, in an overloading surge) gave 9, 49 and 57 violations in three seeds of 24 faults. One such round is now part of every plan.

The viewer's simulation then reproduced it without TCP. So the backoff only widened the window, and the cause was in the viewer: when a status said that the
next segment was overdue, it stopped its estimate of the live point. That is right if the encoder has stopped. But an edge that is cut off says exactly the same,
and the viewer then played old segments from that edge's cache while the origin went on saving.

## Options

| Option | Verdict |
|---|---|
| A flag in the Status that the edge's timeline is unconfirmed | Not built. It does not help a viewer whose edge dies just before a backlog is saved, and it needs new edges as well as new viewers. |
| Assume the encoder's pace for everything, skips too | Not built. If the encoder has stopped as well, the viewer skips segments that do not exist, and waits for the timeline to reach it. |
| Assume the encoder's pace for what is played, and skip only what is known to be saved | **Chosen.** It is safe under both readings of an overdue segment, and changes no message. |

Its price is that a viewer who joins a stopped stream receives the last segments with a jump to their end, and so sees up to 4 s less of them.

Cases of 300 seeds in which a playing viewer was over the limit for more than 500 ms (`internal/viewer/partition_test.go`):

| Change | Edge isolated | Join at an edge without shields | Edge dies before a backlog is saved | Unsaved segments skipped |
|---|---|---|---|---|
| None | 84 | 218 | 77 | 2 |
| A: extrapolate an overdue stream | 0 | 0 | 0 | 2 |
| B: jump within the buffer even while skips are held | 84 | 218 | 71 | 2 |
| C: skip only known segments | 85 | 218 | 77 | 0 |
| All three | 0 | 0 | 0 | 0 |

With all three, 10,000 seeds of each case pass, and the three campaign seeds above have no `live_lag` violation. B adds nothing to A here. It stays because a viewer
that moves while it plays a late segment otherwise jumps only when its next segment arrives, 1.2 s later in `TestViewerJumpsInItsBufferAsSoonAsItHasMoved`.

Two of the 300 backlog cases first failed by 70 ms even with A. The simulated edge did not push a status after an early save, as the real one does, and the
viewer's poll was lost. Those tests now model the push.

## The backoff

Seconds from the end of a partition until the edge is ready again, over the same 72 faults:

| Connections between nodes | Median | 90th percentile | Maximum |
|---|---|---|---|
| Unchanged, two runs | 0.71, 0.56 | 2.32, 1.68 | 4.34, 4.24 |
| `TCP_USER_TIMEOUT` of 2 s instead of 15 | 0.46 | 1.14 | 3.56 |
| `TCP_RTO_MAX_MS` of 1 s (chosen) | 0.34 | 0.65 | 1.01 |

The shorter timeout also turns every 2 s outage into new handshakes on 2,400 edges. The chosen option keeps the connections, but needs Linux 6.15. An older kernel
recovers as in the first row, and the promises hold there too.

## Other faults that the same search found

| Symptom | Cause | Fix | Regression test |
|---|---|---|---|
| A `bystander` violation: a viewer left a healthy edge 2 s after that edge had recovered. | A `Move` request stayed in force after the edge withdrew it, so a viewer that found no room kept searching. | A Status without `Move` ends the search. | `TestWithdrawnMoveRequestEndsSearch` |
| After a return to live, a viewer could keep its replay session, which an edge sheds first. | The end of a short outage cancelled every search, whatever had started it. | The viewer searches for as long as its session is of the wrong kind. | `TestReturnToLiveOutlastsShortOutage` |
| After all edges had been down for 14 s, a viewer stayed 8 s behind for 2 s. | It held its skip after every attach, to resume at the next segment. That promise lasts only 5 s. | Skips are held only within those 5 s. | `TestViewerJumpsAtOnceAfterLongOutage` |
| An HTTPS tunnel whose path was gone was never replaced. | It counted as idle only if the viewer sent nothing, and a viewer without answers sends all the time. | It ends after 5 s without a received datagram. | `TestSilentTunnelIsReplaced` |
| A `silent_stall` violation: 6.4 s without a segment or notice during an origin outage. | A jump within the buffer restarted the timer of the late notice. The simulation's own check had counted a jump as a notice too. | A jump leaves that timer alone. | `TestJumpDoesNotPostponeLateNotice` |

The third fix replaced a test that demanded the next segment even after an outage of 15 s.

## Limit

A viewer whose every reachable edge has lost the timeline freezes at the newest segment that they know, and gets late notices. It jumps when a timeline returns.
Nothing downstream can know how far the origin is ahead in the meantime.

`spillway bench` counts that as `live_lag`: 94 viewers of an audience of 100, when all six shields of two regions were paused for 9 s. They were frozen, and over the limit from the fourth save of the pause.
The checker follows its definition, which exempts only a viewer without an edge, and the same count exposed [a real fault](cut-off-region.md). So it stays. But no viewer can pass it.
Until the timeline returns, the viewer receives the same datagrams whether the origin goes on saving or the encoder has stopped too. In the first case it must pass
segments that in the second it needs next. Both cases in the viewer's simulation:

| Viewer | Outage | Origin goes on: frozen over the limit for | Encoder stopped: wait for a segment after its restart | New segments lost |
|---|---|---|---|---|
| **Skips only what is known to be saved** | 9, 20, 60 s | 2, 13, 53 s | 0.06 s | 0 |
| Skips at the encoder's pace | 9, 20, 60 s | 0 | 8, 14, 56 s | 4, 7, 28 |

The second viewer shows no frame more during the outage, nearly doubles its length, and breaks `silent_stall` instead. Three other ways were not built.

| Option | Verdict |
|---|---|
| Report a jump, and take it back if the encoder had stopped | It changes nothing that the viewer sees, and the report can be false. |
| The edge ends its sessions | An edge cannot tell this from an origin without a quorum, so every outage of the origin would end in a join of the whole audience. |
| Edges fall back to the origin | That is the stampede that shields prevent, on the nodes that must go on saving. A partition of the origin from all regions would still have the same result. |

`TestFrozenViewerJumpsOnlyOnceItKnowsOfTheSaves` holds what can be kept: nothing old is played, the viewer is told, and it jumps within 500 ms of the timeline's return.
