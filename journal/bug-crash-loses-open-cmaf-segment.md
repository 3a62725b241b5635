# A crash lost the open segment of a long CMAF request

- **Found by** a model that listed the manual's limits.
- **Symptom.** With fragments of 400 ms, a crash of the publisher lost the 30 samples that it had received of the current segment.
- **Cause.** They were only in memory. No response acknowledges them, and ffmpeg repeats nothing.
- **Fix.** Each complete fragment of an open segment is appended to `SPOOL/ingest/CHANNEL.formats/open-*.fragments`, with a checksum. The next process restores the segment, and leaves it open
  for one segment duration or until another track appears, so that an encoder can complete it.
- **What failed.** Cutting the segment at a repeated fragment made the next one begin without a keyframe, if the encoder sent its last segment again. After a minute of downtime, the segment counted as older than its encoder, and was unplaced.
- **Cost.** One unsynced write for each fragment that does not complete a segment. An earlier version ignores the file.
- **Limit.** A power failure can lose those fragments. A sync would delay each one of every track, for media that was never acknowledged.
- **Tests.** `cmaf_open_segment_test.go`.
