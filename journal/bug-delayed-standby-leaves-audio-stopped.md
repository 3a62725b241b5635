# A standby that is over 10 s behind does not replace stopped audio

- **Found by** a model that tested the origin's fixes independently, on real processes.
- **Symptom.** The primary's audio stops, and a locked standby is 12 s behind. The channel is silent until its end, and the standby's sound is only among the copies. One that is 6 s behind takes over.
- **Cause.** Until the standby reaches that time, the audio can have stopped in [their common input](stopped-tracks.md). The channel stands still for that wait, so the origin limits it to 10 s.
- **Rejected.** A limit of 30 s would freeze the pictures for that long at each pause of the input's audio.
- **Partial fix.** From command version 9 on, `findSubstitute` also accepts a later standby once its newest candidate has more audio than the open `Span`, lies within it, and is no backlog. The channel then waits for that standby, as after a crash.
  In simulated time, with the primary's audio stopped from segment 8:

  | Standby's delay | Before | First segment with its sound | Longest interval between entries |
  |---|---|---|---|
  | 12 s | silent to the end | 15 | 14 s |
  | 20 s | silent to the end | 20 | 22 s |
  | 29 s | silent to the end | 24 | 31 s |

  Audio that stops or pauses in the common input caused no change and no wait, and the other tests of the selection and the timeline passed. The silence still lasts as long as the delay, and the pictures then freeze for as long.
- **Test.** `TestDelayedStandbyReplacesStoppedAudio` has an expected failure.
