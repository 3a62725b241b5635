# Locked encoders got different offsets for one input

- **Found by** a model that tested the origin independently.
- **Symptom.** With `--shared-timestamps`, takeovers lost or repeated up to 38 s after a standby's restart, a pause of the source for 40 s, a jump of the timestamps by 36 s, or a new input.
- **Cause.** Each session chose its offset from timestamps to source time alone, by comparing its arrival times with the delay of the encoder on air. Two encoders could fall on different sides of the limit of 30 s.
  The filler of a restart had no timestamp, and its estimated time then ruled out the true offset.
- **Fix.** `selection/input.go` gives each input one offset.
  - A session compares a jump with its own delay, which changes alike in all encoders, and takes the input that fits best.
  - Filler continues the timestamps of the session that it continues.
  - Timestamps that resume after the timeline's end belong to its input, however long the pause.
  - A new input begins after the old one's end. If an encoder with less delay has placed it too early, it moves while it is not on air.
  - If two encoders still disagree after 30 s with nearby timestamps, the standby adopts the timeline's offset.
- **Rejected.** Keeping the offset through every forward jump needs no comparison. But one encoder's wrong timestamp would then put every healthy encoder hours behind the timeline.
- **What the randomized test then found.** With sources that pause, jump and change, and encoders that restart, stall and lose their uplinks, the old rules failed 414 of 1,000 seeds.
  The first version of the new ones failed 44 of 10,000, without discarding a frame. An input that had ended long ago could fit best, a restart forgot all offsets, and a backlog was compared with the present drift.
  Of the remaining 9, each had a new input placed over the old one's end without an alarm. None of 10,000 fails now.
- **A restart at a jump.** A model that tested the fix restarted the delayed encoder exactly at a jump. Its first timestamp counted as the start of another input with the same timestamps. Only an input that has begun with a session can now be rewound.
- **Tests.** `TestRandomChangesOfTheSource`, `TestRestartedLockedStandbyKeepsTheOffsetOfItsInput` and the four tests after it in `internal/origin/timeline/proof_test.go`.
