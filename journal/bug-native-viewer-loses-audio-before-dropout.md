# Native viewers lost the sound before a dropout, and a replay of the audio alone stopped

- **Found by** a model that tested the clients independently.
- **How it showed.** A feed lacked 1.3 s. `watch` and the gateway had 15.55 s of its 16.6 s of sound, while HLS had all. And `mpv --no-video` got 10 s of a gateway's replay, and then nothing.
- **Causes.** Audio that trails the video is saved with the next entry, which here was filler. A native viewer got the tracks of an entry without video only if that lasted 1 ms.
  The gateway read a replay ahead only of the requests for video.
- **Fix.** Such an entry's remainder is those of its files that lie mostly before its start. The edge cuts the rest, so no client has to know. Requests for audio advance a replay too.
- **Caused by the fix**, and found by a model that tested it: over WebTransport the page took that entry for a remainder of 1 ms, and reported no skip. It now does (`webtransport_page_omits_skip_of_dropout`).
- **Tests.** `TestFillerEntryCarriesTheAudioOfThePreviousVideo`, `TestReplayAdvancesForAPlayerThatTakesOnlyTheAudio`.
