# Saved segments were answered as gaps, and lost ones as present

**Found by** models that tested the record of requests, HLS and the operator's tools independently, and by the fault campaign.

**Symptom.** After a late save, a native replay was told of a gap for 30 s, and an HLS request got status 200 with no bytes. On a stopped channel the replay playlist kept the gap for good. After a restore it listed lost segments without a tag.

**Cause.** Only revisions of the newest 16 entries were pushed. The relay's lookups, the edge's older entries, the HLS history and the rendered playlists all treated an entry as final. So did the key of a bundle, which could thus lack late audio.

**Fix.** A window keeps and pushes the latest 64 revisions of older entries. Each cache applies them on every read, and holds a value only within one epoch, which changes before a revision is forgotten. Playlists and bundles are keyed by their entries' revisions.

**Rejected or wrong.** Refusing to fill an entry that has left the window would make the caches right by discarding media. We also suspected that a CDN may cache a gap's empty body, but `no-store` is the default of every response.

**Cost.** Up to 64 more entries per channel in a window. An edge fetches a channel's history again after 32 revisions, and each replay playlist request reads it once. Older nodes ignore the further records.

**Tests.** `TestCachedLookupHasLateSegments`, `TestCachedEntryFollowsLateSaveAndLoss`, `TestReplayHasLateSegmentWithoutNewEntry`, `TestReplayPlaylistMarksLostSegments`, `TestLateTrackChangesTheKey`.
