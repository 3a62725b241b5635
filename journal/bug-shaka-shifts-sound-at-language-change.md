# After an encoder's restart, a change of language shifts Shaka Player's sound (open)

**Found by** a model that tested the clients independently.

**Symptom.** The encoder restarts after a pause of 4 s. If a live viewer later changes the language, the sound stays 4 s behind the picture. A viewer who joins 14 s after the restart is not affected.

**Cause.** By its source, Shaka Player 5.3.8 subtracts the jump of `EXT-X-PROGRAM-DATE-TIME` at a discontinuity separately for each playlist (`accumulatedGap` in `hls_parser.js`).
A playlist that it first loads after the discontinuity has left the window gets no correction.

**Failed attempts.** Each figure is the sound's offset in seconds in one run, with ffmpeg and Chromium. The second case is a join 14 s after three restarts without a pause, on an edge with fMP4.

| Player | Change of language | Join after restarts | Other effects |
|---|---|---|---|
| Default settings | -4, -4, -4, -4 | 0, 0 | |
| `manifest.hls.ignoreManifestProgramDateTime` | 0, 0, 0, 0 | -2, -6 | In 1 of 2 runs on the CDN, the stutter after the restart lasted over 22 s instead of 9 s. |
| `manifest.hls.ignoreManifestProgramDateTimeForTypes: ["audio"]` | 0, 0 | -2, 0 | |
| `manifest.hls.sequenceMode` | -4 | not run | |
| A response filter that makes the dates continuous | 0 | not run | The picture skipped about 2 s, and the dates are no longer the encoder's. |
| `load()` with `preferredAudio`, instead of `selectAudioTrack()` | 0 | not run | The subtitles turned off. |

Without dates, the player aligns playlists by media sequence number, and a track has numbers of its own. Ignoring the dates thus moves the error to viewers who join later, so the guide does not recommend it.

Two changes to the edge were considered and not built. Omitting the dates leads to the same alignment by number. Making them continuous would give every player wrong dates after a pause.

**Workaround.** Change the language by loading the stream again, and then select the subtitles again.

**Test.** `shaka_shifts_sound_at_language_change_after_restart`, which is expected to fail.
