# Audio that stopped in the common input moved the channel to a delayed standby

- **Found by** a model that tested the origin's fixes independently, on real processes.
- **Symptom.** The audio of two locked encoders stops at one timestamp, and the standby is 3 or 6 s behind. It took over, which added a discontinuity and its delay, and no sound.
- **Cause.** [The primary's segment with deferred audio](bug-stopped-audio-leaves-silent-entry.md) counted as stopped, while the standby's of that time still counted as whole, because its successor had not arrived.
- **Fix.** If the standby's segment of that time defers its audio too, the choice waits for its successor.
- **Cost.** The channel then stands still for the standby's delay and one segment, which is one segment more than before.
- **Test.** `TestStoppedAudioOfTheInputCausesNoChangeToADelayedStandby`, with delays from 0.3 to 13.8 s.
