# Invented `dvr` names on the CDN overloaded an edge

- **Found by** a model that tested the fix of the invented clip names.
- **Symptom.** One signed URL asked for rewind playlists with ever other minutes and renditions. An edge with one core refused over a tenth of 100 arriving viewers.
- **Cause.** Only clips were charged before their rendering. A window of 2 hours has about 1,000 names of rewind playlists, each of which changes with every segment.
- **Rejected.** Charging them like clips: honest players reload such a playlist every 2 s, so 30 playlists of 2 hours would exceed the rate, and any flood would freeze their viewers.
- **Fix.** A rewind playlist or MPD reserves its entries at its first pull, and keeps them while it is pulled. Those without room share the rate of the clips.
- **Result.** At 345 requests/s, the edge refused 0 of 100 viewers.
- **Second cause.** On an idle machine with 32 cores, the script still failed 3 of 3 runs, with 93 to 100 refusals. It starts the edge on 31 cores and then confines it to one.
  The budget was computed once at the start, so it allowed 31 cores' reservations. A lowered CPU limit of a container does the same. With 3 cores the script passed, which hid it.
  A build with the budget of 31 cores refused 100 of 100 there too. The budget now follows `GOMAXPROCS` at each pull, and reservations shrink at their next pull while they exceed it.
- **Limit.** A pull names no viewer, so a playlist that is first pulled during a flood competes with it.
- **Tests.** `TestInventedRewindNamesOnTheCDNAreRefusedAndSpareThoseInUse`, `TestReservationsFollowACoreCountThatFallsAfterTheStart`, and the script `invented_dvr_names_on_cdn_overload_edge`.
