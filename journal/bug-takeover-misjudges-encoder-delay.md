# A takeover cannot see a delay that an encoder has from its start

- **Found by** the model that wrote the rule for lag. A model that tested it independently showed the other two cases on real processes.
- **Symptom.** If the primary encoder starts 6 s behind the standby's, a takeover loses two segments. If the common source stalls four times for 1.5 s, and the standby's encoder starts after that, a takeover or the end of the stream repeats four. A standby that is paused for a whole stream, and then receives it in a burst, repeats all of it.
- **Cause.** Publishers compare times of arrival, and an encoder counts as live at its start and after a long pause.
- **Why arrival times cannot tell.** In the first case, both publishers receive their uploads at the same times as from two encoders in step. In the second, at the same times as from a primary that has fallen behind and a live standby, where the four segments are needed. In the third, as from a file that is pushed faster than real time. Timestamps, sequence numbers and bytes are each encoder's own, and so is ffmpeg's program date, so only the pictures differ. Before the rule for lag, the second case repeated one segment, and its twin lost segments, which is worse.
- **No rule can fix it.** Each case has a twin run that needs the opposite decision. Two encoders share no timestamp, number or date, and with AES-128 under different IVs or keys the pictures are hidden too, so all that a publisher can read is equal in both runs.
  Any rule therefore decides both alike: it repeats segments in one, or loses them in the other. Only a clock that both encoders take from their source, such as a timecode, would separate the runs.
- **A slow recovery.** A model that tested the core independently showed a fourth case. The standby's encoder stalls for 12 s, and then sends its backlog at 1.18 times real time. A takeover repeats six segments. Its twin is an encoder that has dropped five segments during the stall, and has a short backlog.
  An attempt counted every interval of an encoder that had caught up by half a target duration as a burst. That halved the repeats, but the twin then lost two segments without a gap, so it was reverted. `TestStandbyWhoseEncoderCatchesUpSlowly` runs both, and expects the first to fail.
- **Other twins.** An encoder whose input drops out briefly, and which closes the hole in its timestamps, sends the same files at the same times as one that falls behind. One that falls behind right after a discontinuity sends the same as one whose source has skipped that time there.
- **Nothing is lost any longer.** What a wrong estimate leaves out of the channel is [kept as a copy](bug-estimates-discard-media.md). That made the other choice possible for stalls of the source:
  a new session inherits the lag of the running ones if that arose while they were idle, is constant, and no session has lacked it. An overloaded encoder falls behind gradually, and then further or catches up. The four repeats fell to one.
  The twin, a primary that stalls by itself and stays exactly that far behind, now skips those segments on air. The first version did so after a gradual overload too, and unmarked, which a model that tested the fix found. They are now missed media with a tag and the alarm, which is therefore false after stalls of the source. `TestTakeoverByAStandbyThatStartedAfterStallsOfTheSource` shows the fix.
- **Open.** The channel still skips or repeats in the other cases. With shared timestamps, every one of these takeovers is exact. Without them, the status says that the alignment is estimated.
- **Test.** `requireSharedTimestamps` in `internal/publisher/limits_test.go` runs each case both ways. Without shared timestamps it expects the failure, and requires every segment in the channel or its missed media.
