# An overloaded encoder kept the channel from a healthy one

- **Found by** a model that tested the origin independently.
- **Symptom.** A standby at 0.75 times real time took over at a restart of the primary, and stayed on air. A viewer stalled 27 times in 70 s, while the origin held 15 live segments of the primary.
- **Cause.** Any session that uploaded within its lease kept the channel.
- **Fix.** Each session sums by how much its uploads have fallen behind real time since the last takeover. The one on air yields when that exceeds a live session's sum by 1.5 target durations, if the change skips no pictures and loses no track.
- **Rejected.** Yielding to any session that is ahead would end the turn of a locked encoder with a constant delay, and of any encoder after a stall of the common source.
- **What the first version broke.** A model that tested the fix found that a new standby, whose sum began at 0, replaced a healthy primary on a slow source. The sums now restart when a session begins.
  A test of ingest showed a takeover after a pause of the common publisher, whose standby had caught up first. One interval now adds at most half a target duration.
- **Tests.** `TestOverloadedEncoderYieldsToALiveOne`, `TestNewStandbyDoesNotReplaceAnEncoderOnASlowSource` and `TestPauseOfThePublisherCausesNoTakeover`.
