# A replay counts the next stream twice

**Found by** a model that tested the clients independently. In a replay of the first half, a change of language during the second made `behindLiveSeconds` 71.6 at a lag of 51.8 s. Seeks were off by as much.

**Cause.** A regression of e7d48d51. The lag adds the media that `ReplayBoundary` has clipped and the media since the video's playlist ended. A track's playlist that is loaded later has that same media clipped.

**Fix.** While the video's playlist is an ended one, only it sets the clipped length. Taking the larger of the two terms would be wrong where an ended playlist is clipped at an earlier stream's end. It has no cost.

**Test.** "a track that is selected in a replay of an ended stream does not move the live point" in `web/test/replay.test.js`. In Chromium, the first case now gives 49.7 s.
