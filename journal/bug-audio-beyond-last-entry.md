# The last audio file was lost if it began at the end of the video

- **Found by** a model that tested ingest independently, with ffmpeg's `-use_timeline 0`.
- **Symptom.** ffmpeg's last audio file, which has one frame, got status 200 and was in no entry, not in `unplaced` and not named.
- **Cause.** An entry that is known to be the last takes all audio. Without a timeline nothing marks it, so it leaves at once, and a remainder took only files that begin during the video.
- **Fix.** Once the encoder has ended the track, the final remainder also takes a file that begins within 400 ms of the video's end. After a crash it does not, because the successor's media or filler has that time.
- **Not built.** Every entry of such a push could wait for a further file, which would delay the whole stream for its last frame.
- **Cost.** Such a stream ends with a remainder, which is a gap of 1 ms in each rendition and counts in `gap_count`.
- **Test.** `TestAudioFileBeyondTheVideoIsCarriedAfterTheLastEntry`, in eight orders and lengths. With ffmpeg and a proxy that delays the file by 0.2 s, the replay has all 564 audio packets.
