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
