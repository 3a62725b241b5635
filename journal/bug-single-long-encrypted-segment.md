# One long AES-128 segment becomes gaps (open)

- **Found by** a model that tested ingest independently.
- **Symptom.** Without separate audio, an intact segment of three or more usual durations becomes gaps.
- **Why it stays.** If a proxy refuses ffmpeg's connections, ffmpeg sends one punctual long segment without its keyframes. Its playlists and arrival times equal those of an intact one, and Spillway has no key to read it.
  `TestEncryptedSegmentThatSpansAnOutageBecomesGaps` and this bug's test both send durations in the ratio 1, 1, 3, 1, and expect opposite results. [Carrying every such segment](bug-longer-encrypted-segments.md) was tried.
- **Test.** `TestKnownIssues/single-long-encrypted-segment`.
