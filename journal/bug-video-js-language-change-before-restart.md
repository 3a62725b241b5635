# video.js freezes at a change of language before an encoder's restart

- **Found by** a model that tested the clients independently.
- **Symptom.** In an MPEG-TS replay, a change 20 s before the end of a stream froze the picture for all of the 25 s observed, in 4 of 4 runs. A seek ends it. One run in fMP4 passed.
- **Probable cause.** By its source, the video's loader has already passed the discontinuity, so the new audio loader, which starts before it, waits for a change of timeline that never comes.
- **Fix.** None was tried.
- **Test.** `video_js_freezes_at_language_change_before_restart`, which is expected to fail.

**Superseded** by [a later change](presentation-model.md), which fixes what is called open above.
