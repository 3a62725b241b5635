# One long AES-128 segment becomes gaps (a limit)

- **Found by** a model that tested ingest independently.
- **Symptom.** Without separate audio, an intact segment of three or more usual durations becomes gaps.
- **Why it stays.** If a proxy refuses ffmpeg's connections, ffmpeg sends one punctual long segment without its keyframes. Its playlists and arrival times equal those of an intact one, and Spillway has no key to read it.
  `TestEncryptedSegmentThatSpansAnOutageBecomesGaps` and this bug's test both send durations in the ratio 1, 1, 3, 1, and expect opposite results. [Carrying every such segment](bug-longer-encrypted-segments.md) was tried.
- **Measurement.** Two real ffmpeg processes with one key differed only in this: one had no keyframes at 6 and 8 s, and the other's connections were refused from 5 to 9 s.
  Both uploaded the same paths at the same times, within 0.1 s, and the same final playlist. The long segments' lengths differed by 3%, and two intact ones of each run by 11% or more. No rule can carry one and refuse the other.
- **Test.** `TestSegmentWithoutAnEntryIsKeptAndNamed`.
