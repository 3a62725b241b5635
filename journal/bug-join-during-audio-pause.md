# A join while fMP4 audio paused never got audio

- **Found by:** A model that tested the clients independently.
- **Symptom:** ffmpeg behind the gateway had no audio frames, and `watch --output` with E-AC-3 failed when the audio returned.
- **Cause:** A gap has no initialization section, and a track could be declared from its codec name only in MPEG-TS.
- **Fix:** `DeclareAudio` also declares an fMP4 track, as stereo at 48 kHz.
- **Cost:** An MP4 recording that begins in the pause still fails if AAC or Opus returns with another configuration, or if the codec is FLAC.
- **Test:** `TestPackedAndPausedDolbyAudioIsMultiplexedIntoFMP4`.
