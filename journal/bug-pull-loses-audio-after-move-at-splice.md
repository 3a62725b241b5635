# An undated pull lost audio after a move at a splice

- **Found by** a model that tested the pull's, gateway's and page's fixes independently, with mock origins that had random gaps, and a real publisher.
- **Symptom.** Playlists had three segments and no dates. The primary failed just before an advertisement, and the locked backup listed audio gaps for the last two segments before it and for its first.
  Video continued, but the audio was filler for the remaining 16 s of the stream, in 4 of 4 channels. In simulated time, it returned after 16 s, and one gap instead of two caused no loss.
  With gaps on both servers and a backup that lagged by 5 s, 4 of 4 other channels also had filler for audio that the backup listed, and some then got the last 8 s of sound late, behind a discontinuity.
- **Cause.** The backup's audio playlist had no content before the splice to compare with the history, and the timestamps after it proved nothing. The pull took the new advertisement for the
  previous one, which has the same timestamps, or else waited until the playlist showed a restart or a hole.
- **Fix.** In that case, a gap with the sequence number of the last record stands for that record, if the backup is then within 1.5 target durations of real time (`findGapBeforeSplice`).
  An exact match of content comes first, and the rule fetches nothing.

  | Moves with gaps near a splice | Count | Lose less | Lose more |
  |---|---|---|---|
  | Real publisher, one run each | 36 | 13 | 1 |
  | Simulated, backup's numbers equal or 1 higher, two runs | 480 | 54 and 59 | 2 and 3 |
  | Simulated, backup's numbers 1 or 2 lower | 300 | 13 | 1 |

  The counts include noise, because a move can coincide with a listing. The 5 results of the second row that lose more also occur without the fix, in 15 or 25 repetitions.
  In the other two, no discontinuity follows the gap with that number, so the rule cannot apply.
- **Limits.** A backup with lower numbers mostly loses as much as before. The case with gaps on both servers and a lag of 5 s was not run again, and is beyond the rule's bound.
- **Test.** `TestPullKeepsAudioAfterAMoveBetweenTwoAdvertisements`.

## A lead that did not repeat

With dates, two advertisements in a row, gaps in all tracks of the backup and a primary that returned after 8 s, one channel played a later segment early and then again in order. Four further runs of that channel did not.

## A lead from simulation

With a locked backup that lagged by 3 s and had an audio gap for the last segment before a splice, the video repeated that segment in 11 of 50 runs without the fix, and in 17 of 50 with it. It was not traced.

## A lead from real processes

A model that tested the fixes of ingest independently moved undated pulls to a backup whose numbers were 1 or 2 higher, and that had gaps in all tracks. With the fix, two channels listed surplus gap entries, in one run each. It was not traced.
