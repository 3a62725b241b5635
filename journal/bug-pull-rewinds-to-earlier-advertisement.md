# A gap on a locked backup rewinds an undated pull to an earlier copy of an advertisement

Open.

- **Found by** a model that tested the pull's, gateway's and page's fixes independently, with mock origins and a real publisher.
- **Symptom.** A stream without dates had one advertisement at the segments 4 to 6 and 8 to 10. The primary failed after segment 9, for which the backup listed `EXT-X-GAP` in one rendition.
  That rendition repeated 8 s. The other rendition and the audio, which had no gap, got about 20 s of filler and lost the segments 11 to 15. It showed in 4 of 4 channels, and in none without the gap.
- **Cause.** `listCandidates` omits gaps, so it offers segment 5, which has the bytes of segment 9. Without dates, `isSameMedia` accepts equal bytes at any lag, before `findGapIndex` runs.
- **Test.** `TestPullContinuesAtABackupsGapInARepeatedAdvertisement`.
