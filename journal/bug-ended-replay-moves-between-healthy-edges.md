# A replay of an ended stream moved between healthy edges

**Found by** the model that fixed the change of language in such a replay, when it played one to its end in stock hls.js.

**Symptom.** With a full buffer, hls.js failed over three times in 18 s, and in another run lost its subtitles at a move. If the channel had started again, it froze at the first half's end instead of ending.

**Cause.** An edge took a session without requests for one whose requests are lost. A player never reloads an ended playlist.
The new edge's playlists then continued into the second half, whose media hls.js did not play.

**Fix.** A session whose latest replay playlist ends with a stream is not overdue once it has requested the last segment.

**Failed attempt.** Exempting the session from its first ended playlist on. A model that tested the fix dropped a viewer's packets: hls.js and video.js then froze for 31 to 48 s, instead of at most 1.4 s.

**Cost.** Before its last segment, such a replay can still move between healthy edges while its buffer is full (`ended-replay-leaves-healthy-edge`).
The edge sees the same silence from a full buffer, a pause and lost requests, so no further fix was tried.

**Open.** A real move still causes the freeze (`hls_js_freezes_at_end_of_first_half_replay`). No fix was tried for it.

**Tests.** `TestViewerOfAnEndedReplayIsNotMovedAfterItsLastSegment`, and `TestViewerOfAnEndedReplayIsNotMovedWhileItsBufferIsFull`, which is expected to fail.

**Superseded** by [a later change](presentation-model.md), which fixes what is called open above.
