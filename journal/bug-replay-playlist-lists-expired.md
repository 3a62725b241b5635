# A replay playlist listed segments that gave 404

**Found by** a model that tested stock HLS players and the CDN independently.

**Symptom.** After a stream's end, 23 of 44 listed segments had expired. On a running channel, the oldest listed segment could fail for some seconds.

**Cause.** Only a new entry made the edge ask where the window begins, and it never asked about the newest 16 entries. A segment's request looked its entry up again, although the origin keeps an expired file for 10 s.

**Fix.** A history in use asks at least once a second, with a range that reaches the origin. A segment's request falls back on the entries that the playlist has listed.

**Rejected or wrong.** The first attempt asked from the entry before the oldest listed one. Within the newest 16, the relay answered that itself, so the playlist lost one entry per request.

**Cost.** One small lookup every 4 s for a stopped channel that has replay viewers.

**Tests.** `TestReplayPlaylistOfStoppedChannelDropsExpiredEntries`, `TestListedSegmentIsServedWhileTheOriginKeepsItsFile`.
