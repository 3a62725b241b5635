# MP3 at two sample rates ended a recording

- **Found by:** A model that tested the fix independently.
- **Symptom:** With MP3 at 24 kHz in the low rendition and 48 kHz in the high one, `watch --output` failed after 100 of 300 frames with "the channel's codecs have changed", and the gateway answered ffmpeg with 410. A join during a pause of 24 kHz audio failed when the audio returned.
- **Cause:** The check for a change of codec compared MPEG-TS stream types. MP3 has one type for 32 to 48 kHz and another for lower rates, with one decoder for both.
- **Fix:** `StreamMapper` treats both types as one stream.
- **Cost:** None.
- **Test:** `TestMP3ContinuesAtAnySampleRate`.
