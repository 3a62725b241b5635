# A pull never fetched a skipped segment again

- **Found by** a model that read the known issues for what ordinary use reaches.
- **Symptom.** A segment that failed for one target duration stayed a gap in the replay, although the origin served it a moment later and still listed it.
- **Cause.** Live viewers cannot wait longer, so the pull skips the segment. That decision was also final for the replay.
- **Fix.** After each later segment, the track retries the skipped ones that are still listed (`pull/skipped.go`). Ingest takes one as a late file. The retries use only the time until the next segment is due, so a hanging request delays no live segment.
- **Measurement.** In simulated time, with segments of 2 s, a segment is saved if it fails for up to 8 s, in one rendition, in the audio or in all tracks. Before, it was lost after 2 s, or 4 s with a backup.
- **Limit.** Ingest fills a gap for only 10 s. A stream's last segment is not retried, because it could arrive after the end.
- **Test.** `TestPullSavesASkippedSegmentOnceTheOriginServesIt`, whose 10 cases all failed before.
