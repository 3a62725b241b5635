# Late audio stopped browsers behind the gateway

- **Found by** a model that tested the clients independently. Version 0.5.0 has the bug too.
- **Symptom.** With separate audio uploaded 1.5 s late, 5 of 6 joins of Chromium's own player ended with `DEMUXER_ERROR_COULD_NOT_PARSE`. In fMP4, Shaka Player froze and skipped 6 s at a splice, and hls.js reported `bufferAppendNoProgress` for each segment.
- **Cause.** Each entry then has the previous one's audio, and the gateway treated both as covering the same time.
  The discontinuity at a change of rendition cut audio and video 2 s apart, an audio playlist began 2 s before the video's, and a multiplexed segment had no time with both.
- **Fix.** Browsers get no discontinuity at a change of rendition while audio trails. If it trails at the join, a script player gets it in a playlist, without the files from before the first video. Chromium's own player gets it multiplexed.
- **Measured.** In one run each of MPEG-TS and fMP4 with a splice, all four players had no error and no skip. Shaka Player froze once for 1.1 s.
- **Failed attempts.** An audio playlist that keeps its first file left Shaka Player's skips, and put Chromium's sound 2 s behind. Without that file, Chromium's own player failed to start.
- **Cost.** With trailing fMP4 audio, a script player's gateway joins twice.
- **Remaining.** A playlist's layout is fixed at the join. If fMP4 audio becomes late afterwards, Shaka Player still skips (`shaka_skips_behind_gateway_when_audio_becomes_late`). After a pause of the gateway for 9 s, Chromium's own player failed in fMP4.
- **Test.** `TestBrowserGetsNoDiscontinuityBetweenTrailingAudioAndItsVideo`, `TestScriptPlayerGetsTrailingAudioInAPlaylistThatBeginsWithTheVideo`, `TestChromiumGetsTrailingAudioOnlyInTheSegments`.

**Superseded** by [a later change](gateway-audio-alignment.md), which fixes what is called open above.
