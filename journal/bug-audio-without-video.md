# Separate audio was dropped while the video had stopped

- **Found by** a model that listed the manual's limits.
- **Symptom.** Of a video outage of 60 s, the first 19 s had no sound, although the audio had got status 200. Audio after the last picture of a stream was dropped unless it preceded the last entry. Both were named.
- **Cause.** Only video opened a slot, and audio waited 41 s for one.
- **Fix.** Audio that has waited for that long, or is left at the end, gets slots whose renditions are gaps (`lone_audio.go`). They have the video's duration, so video that is only late still fills them.
- **What failed.** Submitting those entries together with an operator's end let the origin put the end first, in 3 of 4 channels of a real cluster. They now leave at the request.
- **Cost.** During such an outage, live viewers get the sound with filler 41 s late, where they got nothing.
- **Open** (`audio-without-video-is-dropped`). An encoder that is replaced still loses the audio that waits. A standby has its own sound for that time, and an entry of filler before the takeover would repeat it.
  Shortening the wait would give live viewers filler for video that is only late, as with a keyframe every 30 s.
- **Tests.** `lone_audio_test.go`.
