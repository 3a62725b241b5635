# Chromium's own player failed at a short last segment

**Found by** a model that tested the players independently.

**Symptom.** After an encoder's last segment of 0.8 s it stopped with "Parsed buffers not in DTS sequence", or in fMP4 repeated the segment.

**Cause.** After a reload, its `SegmentStream::SetNewPlaylist` continues at the date that is nearest to the end of its last segment, within 1 s. Without an adjacent successor, a shorter segment matches itself.

**Fix.** Its playlists have no dates, on an edge, on the CDN and behind the gateway. It then continues by media sequence number.

**Cost.** They have no date ranges either, which require a date. The CDN pulls them under names of their own, which an edge of 0.5.0 does not serve.
On edges and the CDN, audio tracks whose sequence numbers differ from each other keep their dates, because a change between them needs those. They can still repeat a short file.

**Tests.** `TestOnlyPlaylistsOfChromiumHaveNoDates`, `TestRemoveDatesAlsoRemovesDateRanges`, `TestAudioTracksWithDifferentNumbersKeepTheirDates`.
