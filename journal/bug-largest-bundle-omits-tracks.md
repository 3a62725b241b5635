# Clients got no track that exceeded 21 MiB with its video

- **Found by** the model that fixed [audio beside the largest segments](bug-audio-beside-largest-segment.md).
- **Symptom.** 6 MiB of audio beside 15.5 MiB of video arrived as a gap.
- **Cause.** A bundle was limited so that one Feedback could report the blocks of two of them.
- **Fix.** A bundle can have 34 MiB, which covers the longest video, audio and clear subtitles together. If two transfers have over 306 blocks, Feedback reports only those of the earlier one.
- **Cost.** The later of two such transfers is repaired only after the earlier is complete. An older client ignores the announcement of a bundle over 21 MiB, where it got the video alone.
- **Test.** `TestLargestRenditionKeepsItsAudio`, `TestLongestFeedbackFitsADatagram`.
