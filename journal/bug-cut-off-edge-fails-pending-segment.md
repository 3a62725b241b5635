# A cut-off edge held a pinned player's request, and then answered 503

- **Found by** a model that tested partitions independently. 0.6.0 has the bug too.
- **Symptom.** A region lost its backbone after its edge had a new entry, and before it had that entry's files. Another region had room.
  ffmpeg exited with "Server returned 5XX", and VLC froze or exited. In an uncached replay, ffmpeg froze for 7 to 10 s.
- **Cause.** The edge decided on a redirect only when a request arrived. A request that was already waiting ran into its deadline of 6 s.
- **Fix.** While a pinned player waits for a segment or its entry, the edge checks each second whether it is leaving, and then redirects the request. It also does so if the fetch fails.
  Without another edge the request keeps waiting. An edge that is not leaving never interrupts the wait. Chromium's own player cannot follow such a redirect, so [its reload waits instead](bug-chromium-fails-on-cut-off-edge.md).
- **What was not enough.**
  - With the check alone, VLC still stopped in each of 4 live runs. The first search for another edge times out in a partition, after which segments skip the search for 5 s. A request whose segment is missing now searches anyway.
  - With only the segment's fetch covered, one ffmpeg of a replay still froze for 9.6 s. The lookup of the entry is now covered too.
- **Result.** With two each of ffmpeg, VLC and GStreamer, none stopped in 5 live runs and 3 replays. The longest time without a picture was 3.7 s.
- **Cost.** A goroutine for each uncached request of a pinned player. On a leaving edge whose search times out, a segment that arrives meanwhile is up to 1 s later.
- **Limit.** Another player's pending request for a playlist, or a request for the entry of a DASH segment, is not redirected.
- **Tests.** `TestLeavingEdgeRedirectsAPinnedPlayerThatWaitsForASegment` and `TestLeavingEdgeRedirectsAPinnedPlayerThatWaitsForAnEntry`.
