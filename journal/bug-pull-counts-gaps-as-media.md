# A pull took `EXT-X-GAP` for a delivered segment

- **Found by** a model that tested pulls independently, with mock origins and real publishers.
- **Symptom.** It stayed on a primary that listed only gaps, and lost 15 of 15 segments that the backup had, without an error. It also moved to such a backup, and lost all 18 later segments.
- **Cause.** A gap counted as progress of the track, as an advance of the playlist, and as new media of a backup.
- **Fix.** It is none of those. While a backup is live, a gap waits for the move like a segment that fails, [unless media follows it](bug-pull-waits-at-gaps.md). A track whose content has all left the playlist during gaps continues by its names on the same server.
- **Cost.** A track that lists only gaps reports an error every three target durations.
- **Tests.** The five cases with gaps in `TestPullAirsEachSegmentOnceThroughUnusualPlaylists`, and `TestPulledTrackThatRestartsWithGapsRestartsOnce`.
