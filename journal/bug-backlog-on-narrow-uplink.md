# A backlog was never saved on a narrow uplink

- **Found by** a model that tested the origin independently.
- **Symptom.** An encoder sent 64 s at 2 Mbit/s over an uplink of 0.9 Mbit/s. 15 of 32 segments were saved, and none in the last 127 s, while the uplink stayed full.
- **Cause.** A batch that did not keep up doubled to 16 entries. That outlasted the replica's timeout of one minute, and the publisher repeated the same batch forever.
  Two more limits counted time instead of progress: an upload was cancelled when a probe behind it timed out, and 15 s after its last write into the network's buffers.
- **Fix.** The replica's timeout counts from the last byte. On request it sends status 100 once a second while bytes arrive, which postpones the publisher's response timeout and keeps a timed-out probe from cancelling the upload.
  A slow batch lasts at most 20 s or two entries, which also drains this backlog at a replica of 0.6.0.
- **Options.** Only bounding the batch would still fail for one entry that needs over a minute. The publisher's own writes show no progress, because a proxy or a socket buffer takes megabytes at once.
- **Result.** The same run saves 32 of 32 segments in 171 s, and sends 19 MB for 16 MB. At 0.15 Mbit/s with a queue of 6 s, three segments of 1 MB are saved in 243 s, against none in 300 s before.
- **Limit.** A TLS record of 16 KB must arrive within 15 s, which needs about 10 kbit/s for each upload.
- **Tests.** `internal/publisher/progress_test.go` and `TestUploadTimeoutCountsFromTheLastByte`.
