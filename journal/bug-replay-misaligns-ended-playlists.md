# A browser's replay skipped media after a change of rendition

**Found by** the fault campaign (`picture`, seed 13004): the picture went from segment 779 to 781 without a notice.

**Cause.** hls.js aligns only live playlists, and starts each ended one at time 0. A replay's playlist ends with its stream, and the player also ends it before another stream. Its oldest segments
still expire, so a rendition or track that was loaded later lay too early on the timeline, by the time that had passed.

**Fix.** The engine aligns an ended playlist itself: a rendition by its sequence numbers, and a track by its dates.

In Chromium, with a retention of 45 s, subtitles that were selected 12 s into a replay appeared 12 s late, and a change of rendition froze the picture for 3.6 s. With the fix, neither happened.

**Limit.** By its source, stock hls.js has the same fault in the replay of an ended stream whose segments expire. That was not tested.

**Test.** In web/test: "an ended playlist keeps its times after its oldest segments have expired".
