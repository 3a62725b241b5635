# Shaka Player reports a critical error after a publisher's restart

- **Found by** the campaign's upgrade from 0.5.0, in three runs of three.
- **How it showed.** Shaka Player raised error 1011 as critical, and froze for up to 7 s. It then played on. 0.5.0 has this too.
- **Cause.** ffmpeg discards a keyframe while the publisher is down, so an entry becomes a gap. By its source, Shaka Player passes a gap without an error only if the playlist already has a segment after it.
- **Fix.** Edges, the start pathway and the CDN list a gap to a script player only together with the file after it. A CDN's pull does not show the player, so script players have their own live playlist there.
- **Cost.** Script players learn of a gap one segment later. The CDN pulls a second playlist for each stream.
  More than 10 gaps in all renditions, or more than one in a single stream, are listed at once, so that a player can leave that stream. Shaka Player can then still report the error (`shaka-fails-at-audio-gap`).
  It does so behind a plain server too (`plain_server_pauses.py`). To withhold those gaps would stop the picture of every script player until the audio returns.
- **Remaining.** One of two upgrade campaigns still had the error, in one Shaka Player with manual rendition changes, which then stayed frozen. The cause is unknown. Four such players passed four restarts each in a separate run.
- **Test.** `TestScriptPlayerIsListedAGapOnlyWithTheEntryAfterIt`
