# An undated pull loses audio after a move at a splice

Open.

- **Found by** a model that tested the pull's, gateway's and page's fixes independently, with mock origins that had random gaps, and a real publisher.
- **Symptom.** Playlists had three segments and no dates. The primary failed just before an advertisement, and the locked backup listed audio gaps for the last two segments before it and for its first.
  Video continued, but the audio was filler for the remaining 16 s of the stream, in 4 of 4 channels. In simulated time, it returns after 16 s, and one gap instead of two causes no loss.
  With gaps on both servers and a backup that lagged by 5 s, 4 of 4 other channels also had filler for audio that the backup listed, and some then got the last 8 s of sound late, behind a discontinuity.
- **Cause.** Not traced, and no fix was tried. The backup's audio playlist has no content to compare with the history at the move, and its timestamps jump at the splice.
- **Test.** `TestPullKeepsAudioAfterAMoveBetweenTwoAdvertisements`.

## A lead that did not repeat

With dates, two advertisements in a row, gaps in all tracks of the backup and a primary that returned after 8 s, one channel played a later segment early and then again in order. Four further runs of that channel did not.
