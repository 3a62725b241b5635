# video.js freezes at the first discontinuity after a move (open)

- **Found by** a model that tested the operator's tools independently, in steps 4 and 5 of the upgrade.
- **Symptom.** With MPEG-TS and separate audio, 0 to 4 of 10 replays stopped loading audio, and froze without an error for 12 s to over a minute. None did without the move. Version 0.5.0 has this too.
- **Cause,** inferred from the player's log and source. A change of pathway leaves a stale pending timeline change. If the audio then reaches a discontinuity first, both loaders are reset, and the audio is never appended. The playlists' discontinuities agree.
- **Open.** No fix on the server has been tried. Clearing that change through the player's private fields let 20 of 20 players pass.
- **Test.** `video_js_freezes_at_discontinuity_after_move`, which is intermittent.
