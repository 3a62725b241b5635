# A standby that is over 10 s behind does not replace stopped audio

- **Found by** a model that tested the origin's fixes independently, on real processes.
- **Symptom.** The primary's audio stops, and a locked standby is 12 s behind. The channel is silent until its end, and the standby's sound is only among the copies. One that is 6 s behind takes over.
- **Cause.** Until the standby reaches that time, the audio can have stopped in [their common input](stopped-tracks.md). The channel stands still for that wait, so the origin limits it to 10 s.
- **Rejected.** A limit of 30 s would freeze the pictures for that long at each pause of the input's audio.
- **Built, and undone.** `findSubstitute` also accepts a later standby once its newest candidate has more audio than the open `Span`, lies within it, and is no backlog. The channel then waits for that standby, as after a crash.
  In simulated time, with the primary's audio stopped from segment 8:

  | Standby's delay | Today | First segment with its sound | Longest interval between entries |
  |---|---|---|---|
  | 12 s | silent to the end | 15 | 14 s |
  | 20 s | silent to the end | 20 | 22 s |
  | 29 s | silent to the end | 24 | 31 s |

  Audio that stops or pauses in the common input caused no change and no wait, and the other tests of the selection and the timeline passed. The silence still lasts as long as the delay, and the pictures then freeze for as long.
  On real processes, a model that tested the origin's fixes independently showed that the rule was worse than the bug:

  | Case | With the rule | Without |
  |---|---|---|
  | A standby 14 s behind loses two of six audio files | Saves 10 to 12.5 s apart, again and again, and no takeover | No stall |
  | Its audio files last 3 or 4 s beside video of 2 s | Saves 4 s apart, again and again | No stall |
  | A standby is 22 s behind, and the primary's audio returns 3 s into the wait | No save for 23 s, to gain one audio file | At most 2.6 s |

  The rule judged only the standby's newest candidate and the primary's oldest. A fix must keep its decision once made, and drop it when the primary has audio again.
- **Test.** `TestDelayedStandbyReplacesStoppedAudio` has an expected failure.
