# A killed encoder's last audio was missing without a gap

- **Found by** a model that tested the system independently.
- **Symptom.** An encoder was killed between its uploads of video and audio. The audio replay was one segment shorter than the video's, without a gap.
- **Cause.** An entry defers missing audio to the next one. Only `EXT-X-ENDLIST` or a marked splice turned that into a gap, not a takeover or an operator's end.
- **Fix.** At those, a track that lacks about a whole file gets a gap in a remainder entry. Less than that is the usual difference between the cuts of audio and video.
- **Cost.** That entry of 1 ms is a gap in each rendition.
- **Test.** `TestAudioThatAKilledEncoderHasNotUploadedIsAGap`.
