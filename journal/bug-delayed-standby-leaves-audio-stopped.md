# A standby that is over 10 s behind does not replace stopped audio

- **Found by** a model that tested the origin's fixes independently, on real processes.
- **Symptom.** The primary's audio stops, and a locked standby is 12 s behind. The channel is silent until its end, and the standby's sound is only among the copies. One that is 6 s behind takes over.
- **Cause.** Until the standby reaches that time, the audio can have stopped in [their common input](stopped-tracks.md). The channel stands still for that wait, so the origin limits it to 10 s.
- **Open.** No fix was built. A limit of 30 s would freeze the pictures for that long at each pause of the input's audio. A later change, once the standby has shown its sound, would need the same freeze, or repeat its delay.
- **Test.** `TestDelayedStandbyReplacesStoppedAudio` has an expected failure.
