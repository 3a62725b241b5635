# A gap on a locked backup rewinds an undated pull to an earlier copy of an advertisement

Open.

- **Found by** a model that tested the pull's, gateway's and page's fixes independently, with mock origins and a real publisher.
- **Symptom.** A stream without dates had one advertisement at the segments 4 to 6 and 8 to 10. The primary failed after segment 9, for which the backup listed `EXT-X-GAP` in one rendition.
  That rendition repeated 8 s. The other rendition and the audio, which had no gap, got about 20 s of filler and lost the segments 11 to 15. It showed in 4 of 4 channels, and in none without the gap.
- **Cause.** `listCandidates` omits gaps, so it offers segment 5, which has the bytes of segment 9. Without dates, `isSameMedia` accepts equal bytes at any lag, before `findGapIndex` runs.
- **Attempt, not merged.** In an undated playlist with a splice, `locateByContent` took the result of `findGapIndex` instead of a matching segment, if that gap was later and fitted the lag better.
  That repaired the test and all 4 channels. Of 36 channels with fixed gaps, 9 lost the rewind. Two gained one filler segment in one rendition, as with dates, where the rewind had by chance supplied a segment that neither server had.
  108 channels with random gaps varied too much between runs to exclude small regressions, and the pull's tests were not repeated often enough before the release.
- **Test.** `TestPullContinuesAtABackupsGapInARepeatedAdvertisement`.

## The attempt on real processes

A model that tested it independently confirmed the repair, and found three regressions in two runs each, so it is not in the product.

| Case | With the attempt | Without |
|---|---|---|
| A backup leads by 5 s and has a gap after the second copy, and the primary fails in the programme | 4 and 7 of 8 channels got up to 20 s of filler | None |
| A gap follows a repeated slate of one segment | 4 of 8 channels lost one or two segments in all tracks | None |
| Five old gaps, and 0.5 s per download | Saves up to 9.8 s late | 4.0 s |

A fix needs evidence that the last segment itself repeats. That model also saw once, on both builds and without any gap, that a backup which leads by over half the distance between the copies is located at the later one, which drops up to 8 s.
