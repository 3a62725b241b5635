# Separate audio is dropped while the video has stopped (open)

- **Found by** a model that listed the manual's limits.
- **Symptom.** Of a video outage of 60 s, the first 19 s have no sound, although the audio has got status 200. So it is with audio after the last picture of a stream. The loss is named.
- **Cause.** Only video opens a slot, and audio waits 41 s for one.
- **Failed attempt** (13e1ef73 and 3122c952, reverted). Audio that had waited for that long, or was left at the end, got entries whose renditions were gaps. That saved it, but the origin takes any entry for a sign of a running encoder,
  and a publisher does not know the sessions of another. A model that tested the change independently, on real processes, found two worse bugs:
  - An encoder that sent only audio, even a standby that had never aired, cancelled the healthy encoder's end, or reopened an ended stream with filler. It also reopened one that an operator had ended.
  - A healthy encoder on another publisher was first saved after 8 s instead of 1 s.
- **Not tried.** Keeping the files in `unplaced` would not make them playable. All channels share its 1,024 files, so one broken encoder would displace the others' within 35 minutes.
- **What a fix needs.** A kind of entry that the origin stores without letting it take part in the selection or cancel an end.
  Shortening the wait would give live viewers filler for video that is only late, as with a keyframe every 30 s.
- **Tests.** `audio-without-video-is-dropped` is the expected failure. `TestAudioWithoutVideoIsNamedAndBeginsNoEntry` fails with the attempt.
