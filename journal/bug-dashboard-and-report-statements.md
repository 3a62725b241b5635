# Wrong statements of the dashboard and the report

A model found these while it used the dashboard and `rehearse --html` as an operator.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A loss of the quorum overwrote the event of an edge's failure, and kept its time. | Both raise the alarm for frozen viewers, whose one event showed its peak. | A peak that follows another failure, or a break, gets a new event. | `TestSecondFailureKeepsTheEventOfTheFirst` |
| Renditions 9 to 16 were black. A region's count stood beside the next name. | The style sheet had 8 colors, and spread each heading over its cell. | 16 colors, and a heading that starts at the left. | `TestPageShowsEveryRenditionAndKeepsACountBesideItsRegion` |
| A rehearsal said "Kept" for the lag limit while 30 viewers got nothing. | The qualification needed the time of a failover, and a rehearsal knows no fault. | It also follows from over 5 s in a row with a stalled viewer. | `TestPageStatesWhatViewersGot` |
| A rehearsal at ten times the capacity stated 10% of what "links and capacity allowed". | Its edges count as unlimited. | The sentence says that it knows only the links. | The same |
| "A promise was violated" named none. | | It quotes them. | The same |
| "Viewers playing" included stalled and failed viewers. | It plotted the audience. | It subtracts the stalled ones. | `TestStalledViewersAreNotPlottedAsPlaying` |

## The demand of HLS viewers under overload

At ten times the capacity, the dashboard stated 1.2 to 3.6 times in nine runs, and in a tenth was green. A player's demand was the rendition that it asked for, to which the edge had already lowered it.
For a minute after it has limited a player, an edge now also reports what the player's measured link would carry. Placement ignores that figure. In one run the dashboard stated 4.4 to 5.0 times for 70 s, and stayed amber (`TestLoweredPlayerKeepsItsDemand`).
The rest stays open: a player that takes the edge's pacing for its link never asks for more, and looks like one with a small screen or `max_bitrate`. Counting all of those would raise the alarm on an edge that limits nobody.

## Players that have left

`departed-players-count-as-audience` and `vanished-players-count-as-frozen` have no fix on an edge. Until its next request is overdue, a player that has left has sent the same packets as one that plays. One that vanishes during a download has sent the same as one whose link has failed.
