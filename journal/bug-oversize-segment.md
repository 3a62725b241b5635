# Segments above 15.5 MiB became gaps

- **Found by** a model that tested ingest independently.
- **Symptom.** Viewers got 150 of 750 frames of a stream that began with a still picture.
- **Cause.** Only the nominal bitrate decided on a split.
- **Fix.** `splitToFit` measures the parts, and also cuts the renditions that already wait.
- **Cost.** All renditions stay split until the encoder restarts. The first such segment is still a gap if it also misses its deadline.
- **Test.** `TestOversizeSegmentIsSplitInEveryRendition`.
