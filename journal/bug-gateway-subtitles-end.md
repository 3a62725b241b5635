# Shaka Player froze behind the gateway when the subtitle track ended

- **Found by:** A model that tested the clients independently.
- **Symptom:** After an encoder restarted without subtitles, their playlist stood still and then had status 404.
- **Cause:** The gateway listed nothing for a segment without the track.
- **Fix:** It lists an empty file, or a gap in fMP4.
- **Cost:** None.
- **Test:** `TestSubtitlePlaylistContinuesAfterItsTrackEnds`.
