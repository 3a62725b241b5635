# A standby's end in a pause of the input ended a running stream

- **Found by** a model that tested the origin's fixes independently, on real processes.
- **Symptom.** The input of two locked encoders pauses for 18 s, and the standby stops cleanly then. The stream ended, `watch` exited, and the primary's next segment was only missed media.
- **Cause.** [The rule for a primary that fails at the last frame](bug-crashed-encoder-leaves-stream-open.md) took an idle encoder for a dead one. An end also covers one target duration, so that a takeover's repeat begins no stream, and that passed the next segment.
- **Fix.** The rule is undone.
- **Cost.** If the primary has failed at that frame, an operator must end the stream.
- **Test.** `TestLockedStandbysEndInAPauseOfTheInputLeavesTheStreamOpen`.
