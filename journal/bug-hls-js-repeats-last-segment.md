# hls.js repeated the last segment before every end

- **Found by:** A model that tested the clients independently.
- **Symptom:** With separate audio or fMP4, and the default `--end-delay`, stock hls.js on an edge played the last 2 s three times.
- **Cause:** The audio ends some milliseconds after the video, and carries the playhead past the playlist's end. At each load of a live playlist,
  `synchronizeToLiveEdge` then seeks back by one target duration.
- **Fix:** An edge holds such a reload until there is a new entry, for up to 18 s. Comments of 16 kB, compressed once, keep Shaka Player's short timeouts from expiring.
- **Wrong guess:** Blank lines. Shaka Player reports progress only every 16,000 bytes, and so timed out in a longer outage.
- **Failed attempt:** A hold for every script player. After an encoder's restart, the guide's Shaka Player then stalled and skipped in 6 of 7 playbacks (0 of 7 without a hold).
  Only a player that halves its reload interval is held now, which Shaka Player does not.
- **Cost:** A held playlist occupies its request, and has up to 600 kB after decompression. With 80 HLS viewers and a publisher pause of 25 s,
  `bench` measured the same stall ratio as without the hold (0.439 and 0.441), and its generator used 230 MiB in place of 111.
- **Remaining:** The CDN cannot hold a shared playlist (`hls_js_repeats_last_segment_on_cdn`). By its source, hls.js can also repeat the segment when a hold expires, but an outage of 35 s had no repeat (10 before).
  A last segment of about half the target duration makes the two players look alike.
- **Rejected for the CDN,** from the player's source: a longer `EXTINF`, which it replaces by the timestamps; and withholding the last audio file, which would leave the guide's settings at most 1 s of buffer.
- **Test:** `TestScriptPlayerGetsNoUnchangedPlaylistOfALateStream`.
