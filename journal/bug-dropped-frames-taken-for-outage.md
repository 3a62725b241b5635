# A source that dropped frames lost two thirds of its video

- **Found by** a model that tested ingest independently.
- **Symptom.** Viewers got 396 of 1,089 frames.
- **Cause.** Any missing frame counted as a keyframe that ffmpeg had discarded.
- **Fix.** `lacksKeyframes` needs evidence of a failed upload, or frames missing at regular cuts of an unusually long segment.
- **Cost.** An outage with irregular keyframes that nothing else reveals is carried with its damaged pictures.
- **Test.** `TestFramesThatTheSourceDropsAreNoOutage`.
