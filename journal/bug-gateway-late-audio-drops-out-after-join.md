# Late audio that dropped out right after the join never played behind the gateway

- **Found by** a model that tested the fix for [late audio](bug-gateway-late-audio-stops-chromium.md) independently. That fix caused it for fMP4, and no release has it.
- **Symptom.** hls.js, Shaka Player and video.js showed no picture, even after the audio had returned.
- **Cause.** The gateway chose an audio playlist from the first segment, whose audio it does not list. The playlist then began with gaps.
- **Fix.** The multivariant playlist waits for the first audio file. If the first or second segment shows that none is coming, the gateway joins again with multiplexed audio.
- **Cost.** With trailing fMP4 audio, a script player waits for the second segment at its multivariant playlist instead of at its audio playlist. In a dropout the gateway joins three times, and the application can get the first segment's event twice.
- **Remaining.** The layout is final once the request has waited 7 s. MPEG-TS had the bug before, and still has it (`gateway_join_before_dropout_of_late_mpegts_audio`).
- **Test.** `TestScriptPlayerGetsMultiplexedAudioIfItsPlaylistWouldBeginWithAGap`.

**Superseded** by [a later change](gateway-audio-alignment.md), which fixes what is called open above.
