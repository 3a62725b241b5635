# A takeover repeats or omits an audio file if one encoder's audio is late

- **Found by** a model that tested the core independently, on real processes.
- **Symptom.** Two locked encoders have separate audio, and the primary crashes. If the standby's audio arrives 0.9 s after its video, 32 s of video have 34 s of audio.
  If the primary's does, they have 30 s, and the omitted file is only missed media, with the alarm. Release 0.6.0 does the same.
- **Cause.** Audio that misses the rendition deadline travels in the next candidate. The origin changes the encoder between whole candidates, and with shared timestamps aligns only their pictures.
- **Open.** No fix was built. Any choice of whole candidates that keeps the audio exact repeats or omits pictures instead. The origin would have to remove the leading file from the standby's first entry,
  or append a dropped candidate's audio without its pictures. It stores a track's files as one segment, and cannot cut that. A publisher could, but does not know that its candidate will begin a takeover.
- **Test.** `TestLockedTakeoverPlaysEachAudioFileOnce` is an expected failure.
