# A spool disk that takes no write leaves no gaps

- **Found by** the model that fixed restarts on a full disk, by reading.
- **Symptom.** The disk refuses every write, the origin is unreachable, and the publisher and its encoder restart. A discontinuity follows the lost segments, but no gaps.
- **What works.** If the encoder continues, ingest finds the lost segments from its numbers, as after any downtime. On real processes with a read-only spool and paused replicas, all six lost segments became gaps, in clear MPEG-TS and with AES-128. With a new encoder, none did.
- **Why no exact fix is possible.** Compare a run in which the encoder stopped when the disk failed, and so nothing was lost. The disk, the origin, the clock and the new encoder's uploads are the same in both runs, so the next process cannot tell them apart.
  Gaps by the wall clock would therefore follow every stop of a publisher and its encoder. They would bring no media back, and some stock players freeze at gaps that they pass as a discontinuity.
  The first process reports each affected segment in the ingest status.
- **Refusing the uploads saves nothing.** A test server answered two of six segments with status 503 or 507. ffmpeg 5.1 sent each once and reported nothing, with and without `-ignore_io_errors` and `-http_persistent`.
  Holding the answer until the origin has the segment does not help either, because ffmpeg closes its connection without reading it. With the disk failed and the origin unreachable, only memory can hold the segment.
  A refusal would also reach encoders that stop at an error, during a fault that loses nothing unless the publisher restarts too.
- **Test.** The manual states the limit. `TestSpoolDiskThatRefusesEveryWriteReportsEachSegment` requires the errors and the discontinuity. `TestSegmentsSkippedDuringDowntimeBecomeGaps` covers an encoder that continues.
  `TestSegmentsSurviveARestartWithAFailedSpoolDisk` is an expected failure.
