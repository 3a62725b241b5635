# An upgrade reset HLS connections, and garbled session counts

- **Found by** a model that tested the operator's tools independently.
- **How it showed.** `spillway restart` from 0.6.0 exited with 0, but 6 of 6 persistent connections failed, and ffmpeg lost up to 38 frames.
  While steering still had 0.6.0, 8 to 11 of 12 subjects with `max_sessions` 1 kept two sessions.
- **Cause.** Two formats had changed without a version. The mapped copies of checkpoints had moved every slot of the file that a supervisor passes on. A record of session counts had gained a field.
- **Fix.** The slots are back at their offsets, and the mapped copies follow them. The session counts have a new path, so no node misreads another's.
- **Options.** The old parser ignores trailing bytes, so the new field could have followed all records. But a steering node handles a message in batches, before its end has arrived.
  Serving both encodings would be code for old programs alone.
- **Cost.** `max_sessions` is not enforced between nodes of different releases. The changelog says so.
- **Tests.** `TestSlotsKeepTheOffsetsOfReleasedVersions`, `TestEncodingChangesOnlyWithItsPath`.
