# Shaka Player reports a critical error at the takeover by a late standby

- **Found by** a model that tested the HLS fixes independently.
- **Symptom.** The primary publisher died, and a standby started 10 s or 30 s later. With MPEG-TS on an edge, Shaka Player raised error 1011 as critical, and then played on. After the outage of 10 s, video.js froze for 15 s.
  Before takeovers reserved gaps, Shaka Player raised no error, and video.js froze for 4 s to 7 s.
- **Cause.** The standby reserves the skipped time as gaps (`bug-late-standby-discards-backlog.md`), and live playlists list them. Why Shaka Player fails although media follows the gaps is unknown.
- **Open.** No fix has been tried. The reservation stays, because it prevents the loss of a backlog.
- **Test.** `test/cases/testdata/hls/shaka_fails_at_takeover_by_late_standby.py`
