# An HLS replay failed on a channel with several streams

**Found by** models that tested stock HLS players and the browser independently.

**Symptom.** video.js hung at the end of the first half. A replay of the match had the one rendition of a later stream, and no sound. After a rehearsal in fMP4, a replay in MPEG-TS had no picture.

**Cause.** An earlier end was listed as a gap. The multivariant playlist described the newest entry. No tag ends the scope of an `EXT-X-MAP`.

**Fix.** A replay's URLs hold its position. That selects the renditions and tracks, and the part of the window that one playlist can list. Earlier ends are omitted. A live playlist begins after a change from fMP4.

**Rejected or wrong.** Numbering forward would change all numbers in running playlists when an end expires. A count of ends in each entry would change the log and the feed, and stored entries lack it. Comparing neighbouring containers was wrong, because ingest can label an entry of gaps as MPEG-TS.

**Cost.** A join with `replay=` needs a lookup at a shield. Omitting an end [shifts media sequence numbers](bug-replay-renumbered-at-restart.md).

**Tests.** `TestReplayPlaylistOmitsTheEndOfAnEarlierStream`, `TestReplayBelongsToTheStreamAtItsPosition`, `TestReplayJoinHasTheRenditionsOfItsStream`, `TestPlaylistsBeginAfterAChangeFromFMP4`.
