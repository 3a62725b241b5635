# The replacement of a dead publisher leaves gaps that stall stock players

- **Found by** a model that tested [reservations](bug-late-standby-discards-backlog.md) independently.
- **Symptom.** A publisher and its encoder were killed, and new ones started with an empty spool 10 or 26 s later, once each. That left 5 or 13 gaps.
  A replay in video.js stayed frozen at them for the remaining 28 s, and one in Chromium waited 4 or 20 s. Live, Shaka Player froze a second time, for 10 s or for the remaining 23 s.
  Without reservations, the pause of 26 s left only a discontinuity, which all replays passed at once.
- **Cause.** The origin cannot tell a dead publisher from one whose uplink is cut, so the takeover reserves gaps that nobody fills. The players treat them like any other gap.
- **At first not fixed.** Reservations stayed, because without them a publisher that returned lost accepted segments. Unfilled gaps cannot be shortened later, because the start times of saved entries depend on them. Hiding them in playlists was not tried.
- **Fix.** [Candidates](candidate-uploads.md) reserve nothing, and a backlog that returns becomes missed media.
- **Test.** `TestReplacementOfADeadPublisherLeavesNoGaps`.
