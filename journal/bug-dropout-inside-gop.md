# A source's dropout damaged or discarded intact pictures

- **Found by** models that tested ingest independently.

| Symptom | Cause | Fix |
|---|---|---|
| After a pause of 4.6 s inside a GOP, 34 pictures were damaged. | The segment was split at the pause, and the filler's keyframe cleared the references of the rest. | Such a segment stays whole, up to 30 s. |
| A pause of 0.6 s near a GOP's end turned 8 frames into filler. | Any hole counted as a keyframe that ffmpeg had failed to upload. | Only a hole of one frame counts. |
| After 38 dropped frames, the next keyframe was refused as late, and 38 pictures were aired without it. | ffmpeg lists the dropout with the earlier fMP4 segment, but gives its timestamps to the next keyframe. | `skipListedDropout` begins that segment where its predecessor ends. An fMP4 segment is not stretched beyond one entry. No part is aired without the part that it refers to. |
| A still picture, or a dropout just after a keyframe, lost up to 22 s of separate audio, with discontinuities. | The lagging timestamps counted as a restart of only the video's. | Around a segment with few frames, the playlist's times apply until the timestamps have caught up. |
| A dropout of 18 s after a GOP was a discontinuity. | The bound on a jump ignored the time that the playlist had listed. | It includes that time. |
| A dropout before the last frame of MPEG-TS counted twice. | That frame got the duration of its predecessor. | It gets the usual one. |

The last rows come from 408 outputs of ffmpeg: 17 dropouts, with and without B-frames, encoded or copied, in both containers, with multiplexed or separate audio. All now keep their samples and their duration.

- **Wrong guess.** At first only a held first frame explained an overlap. With B-frames the hole follows the second, and after a still picture ffmpeg's presentation times omit it.
- **Rejected.** A bare gap between the parts keeps the references, but stops stock players. Filler without a keyframe would change the references too.
  Never stretching fMP4 would misalign two renditions of which only one has the dropout.
- **Cost.** The long entry raises `EXT-X-TARGETDURATION` while it is listed, as an encrypted one does.
- **Limit.** A player reloads a playlist once per target duration, so an entry has at most 30 s. After a longer pause, the frames up to the next keyframe are filler, and the segment is unplaced.
- **Tests.** `TestGOPWithAPauseIsOneEntry`, `TestKeyframeAfterDroppedFramesIsCarried`, `TestMPEGTSWithADropoutKeepsItsDuration`, `TestFramesAfterAPauseThatExceedsAnEntryAreUnplaced`.
