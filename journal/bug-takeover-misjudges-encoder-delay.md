# A takeover cannot see a delay that an encoder has from its start (open)

- **Found by** the model that wrote the rule for lag. A model that tested it independently showed the other two cases on real processes.
- **Symptom.** If the primary encoder starts 6 s behind the standby's, a takeover loses two segments. If the common source stalls four times for 1.5 s, and the standby's encoder starts after that, a takeover or the end of the stream repeats four. A standby that is paused for a whole stream, and then receives it in a burst, repeats all of it.
- **Cause.** Publishers compare times of arrival, and an encoder counts as live at its start and after a long pause.
- **Why it is open.** In the first case, both publishers receive their uploads at the same times as from two encoders in step. In the second, at the same times as from a primary that has fallen behind and a live standby, where the four segments are needed. In the third, as from a file that is pushed faster than real time. Timestamps, sequence numbers and bytes are each encoder's own, and so is ffmpeg's program date, so only the pictures differ. Before the rule for lag, the second case repeated one segment, and its twin lost segments, which is worse.
- **Test.** `TestTakeoverFromAnEncoderThatStartedBehind`, `TestTakeoverByAStandbyThatStartedAfterStallsOfTheSource` and `TestStandbyThatReceivesAWholeStreamInABurst` are expected to fail.
