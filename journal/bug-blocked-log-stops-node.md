# A blocked log froze an edge's viewers

**Found by** a model that tested the operator's tools independently.

**Symptom.** The reader of an edge's standard error stalled. At the next log line, all 24 viewers of the edge stopped getting segments, and none moved.

**Cause.** Every log call wrote to the descriptor itself, and many callers hold a lock. Only the session records had a queue, and their writer held the handler's mutex.

**Fix.** Nodes, `cluster`, `publish` and `gateway` write standard error through `telemetry.LogQueue`, including their final error. They also ignore
SIGPIPE, which ended them when the reader closed the pipe.

**Rejected.** Moving each call out of its lock would still block the calling goroutine. `O_NONBLOCK` would apply to every process that shares the descriptor, and can cut lines.

**Cost.** Up to 16 MiB per process while the reader stalls, and up to 3 s at its exit. A crash loses the queued lines.

**Tests.** `TestBroadcastPlaysAndStopsWithoutAReaderOfTheLog`, `TestLogQueueDropsAndCountsLinesInsteadOfBlocking`, `TestSessionLogCountsRecordsThatTheOutputRefuses`.
