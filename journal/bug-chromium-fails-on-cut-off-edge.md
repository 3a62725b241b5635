# Chromium's own player failed when its edge lost its feed

- **Found by** a model that tested the operator's tools independently. 0.6.0 has the bug too.
- **Symptom.** An edge lost its path to the shield while another edge had room. 8 of 12 players ended with `DEMUXER_ERROR_COULD_NOT_PARSE` about 2 s later.
- **Cause.** An edge fetches a segment at its first request. This one listed an entry that it had received before the cut, and then could not fetch its bytes. The player fails at a segment that is redirected to another host.
- **Fix.** A live or `dvr` reload of that player first fetches the segments that it will add. If the edge begins to leave meanwhile, it redirects the reload, which the player follows.
- **What was not enough.** A reload that already waited for the next entry was still held for 4 s, and then sent unchanged. In one of 5 runs, both players with separate audio then ran dry and returned to their start. That wait now ends with a redirect too.
- **Result.** All 12 players of 3 further runs continued without a step back.
- **Cost.** A reload takes as long as the fetch of an uncached segment, which the segment's request then saves. Each held reload has a goroutine that checks for the edge's departure.
- **Limit.** A first playlist, a replay, a rewound position and a change of rendition can still name an uncached segment, whose request fails if the feed is lost just then.
- **Tests.** `TestReloadOfChromiumWaitsForItsNewSegmentOrIsRedirected`, `TestLeavingEdgeRedirectsAHeldReloadOfChromium`, and the script `chromium_fails_when_edge_loses_feed`.
