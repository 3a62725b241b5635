# A live playlist was shorter than three target durations

**Found by** a model that compared the playlists with RFC 8216.

**Symptom.** With entries of 250 ms and a target of 2 s, the playlist lasted 4 s.

**Cause.** It had at most the 16 entries that the origin pushes.

**Fix.** An edge looks up earlier entries, up to 64 in all. Such a channel has no start pathway.

**Cost.** A playlist of such a channel can wait 250 ms for the lookup, and is short if that fails. Entries under 3/64 of the target still give a short one.

**Tests.** `TestLivePlaylistOfShortEntriesLastsThreeTargetDurations`.
