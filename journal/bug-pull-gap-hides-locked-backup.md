# A gap made a pull take a locked backup for another encoder

- **Found by** a model that tested the clients and connectors independently, with mock origins and a real publisher. It was a regression from 293b9ee2.
- **Symptom.** The primary failed, and the backup, which had the same timestamps, listed `EXT-X-GAP` in one track for the last segment that the pull had taken.
  In 17 and 18 of 20 channels, all tracks lost or repeated one or two segments, or got filler between continuous timestamps.
- **Causes.** One track that cannot be located makes a move a change of the encoder, for all tracks. Gaps prevented that in three ways:
  - `locateByContent` looked only for the last record with content, and the backup had a gap there.
  - After more gaps than a playlist holds, that record had left the backup's playlist, which still overlapped the history and so was no hole.
  - For a backup that lagged within the primary's gaps, the lag was 0, and the check of its timestamps did not count those gaps.
- **Fix.** `findGapIndex` matches the segment before a run of gaps with an earlier record, which also works without timestamps and after a splice. If no such pair exists,
  `locateAcrossGaps` extends the timestamps, or else the dates, by the listed durations, with the bounds on dates and lag that apply to a segment with other bytes. The lag counts the history's gaps.
- **What failed.** The first version computed that lag from an index that excluded the playlist's trailing gaps, and could be out of range. The poll recovered, so all tests in simulated time passed.
  Only a comparison of real processes showed it, as a save that came 2 s later. A playlist that ends with gaps now continues into them.
- **Result.** 0 of the 20 channels are damaged. A return to a locked primary whose gaps had caused the move no longer has a discontinuity.
- **Cost.** A playlist that has gaps and lacks the last record costs up to six further downloads.
- **Limit.** From reading the code: a track without dates whose last 128 records are all gaps has nothing to compare, so a move that continues it still counts as a change of the encoder.
- **Test.** `TestGapsDoNotMakeALockedBackupAnotherEncoder`. Five of its six cases fail without the fix.

## Two leads that were no bugs

- **Three audio fillers for two gaps after a publisher's crash.** The third is 21 to 43 ms long, and reaches the first real frame. In 16 channels, 36 s of video had 35.97 to 36.00 s of audio.
- **A gap in one track delays the saves by about 2 s**, also without a backup. 293b9ee2 has the same delays. They do not add up, and end after the gaps.
