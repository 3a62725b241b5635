# A replay of an ended stream moved between healthy edges

**Found by** the model that fixed the change of language in such a replay, when it played one to its end in stock hls.js.

**Symptom.** With a full buffer, hls.js failed over three times in 18 s, and in another run lost its subtitles at a move. If the channel had started again, it froze at the first half's end instead of ending.

**Cause.** An edge took a session without requests for one whose requests are lost. A player never reloads an ended playlist.
The new edge's playlists then continued into the second half, whose media hls.js did not play.

**Fix.** A session whose latest replay playlist ends with a stream is not overdue.

**Cost.** If only such a viewer's own path to its edge fails while no request is open, the manifest no longer moves it, so the player's own timeout must. A dead edge is detected as before.

**Open.** A real move still causes the freeze (`hls_js_freezes_at_end_of_first_half_replay`). No fix was tried for it.

**Test.** `TestViewerOfAnEndedReplayPlaylistIsNotMovedForLackOfRequests`.
