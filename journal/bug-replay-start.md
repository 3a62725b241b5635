# A native replay began too early, or not at all, and a return to live lost tags

- **Found by** a model that tested the clients independently.
- **How it showed.** A clip that was to begin in 12 s recorded 6 segments from before its start, and exited with 0. A gateway's replay that began in a dropout of 16 s got status 503,
  and ffmpeg, mpv and GStreamer exited. `ReturnToLive` from inside an advertisement break never delivered `EXT-X-CUE-IN`.
- **Causes.** An edge resolves a future date to its newest segment, and the viewer played that. The playhead started at a gap, and so waited for its duration.
  Only skips for lag and suspension were recorded as missing tags.
- **Fix.** All three are in the viewer, so `watch`, the gateway and the `client` package share them. It discards segments that end before its date, and a gap takes no time before the first picture.
  Every skip of entries that exist has its tags delivered.
- **Caused by the fix**, and found by a model that tested it: the wait for a date counted as a late stream, and a clip whose stream ended first was an empty success. Both are fixed (`TestClipAfterTheEndOfItsStreamIsAnError`).
- **Caused by that correction**, and found by another model that tested the clients: the wait had no event at all, 19.6 s for a date 20 s ahead, against the promise of one every 5 s.
  A discarded segment no longer postpones the notice, whose cause is `ErrSourceLate` also during that segment's transfer. A wait of under 4.5 s still has none (`TestReplayFromTheNextSegmentsDateHasNoNotice`).
  The first test had required that silence, and had omitted the simulation's check of the promise. A new kind of event would have been exact, but old applications would ignore it.
- **Not changed.** A gap in a replay that is playing still takes its duration.
- **Tests.** `TestReplayFromAFutureDateWaitsForIt`, `TestReplayThatBeginsInAGapStartsAtOnce`, `TestReturnToLiveDeliversTheSkippedTags`.
