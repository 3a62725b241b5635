# A delta update hid a backlog, and replays froze

- **Found by** a model that tested stock players independently.
- **How it showed.** After a publisher's pause of 24 s, video.js froze for good with `dvr` or `replay=`, and Shaka Player froze or skipped 11 to 14 s without a mark.
- **Cause.** A delta update listed the last 12 s of media, however many entries had arrived since the player's previous playlist. HLS assumes that media arrives in real time.
- **Fix.** A player may ask for a delta update only if its playlist is under three target durations old. So the edge lists all that it has received in the last four, and the whole
  playlist if that is more than the 16 entries whose arrival it knows. It uses its own arrival times, because a cut-off edge also gets a backlog that the origin saved in time.
- **After a move.** A model that tested this fix found that the previous playlist can be from an edge that was behind. A viewer that has not just joined the edge now gets its first playlist of each track whole (`TestFirstPlaylistOfATrackOnAnEdgeIsNoDeltaUpdate`).
  A viewer that has just joined has no earlier playlist, so a backlog does not lengthen its first one (`TestDeltaUpdateKeepsDateRangesAndRepeatsTheMapAndKeys`).
- **Options.** The session's last listing would be exact, but a CDN has no session, and a lost response would count as received.
- **Cost.** After a backlog of 16 entries or more, such players get whole playlists for 8 s.
- **Test.** `TestDeltaUpdateSkipsOnlyWhatThePreviousPlaylistHad`.
