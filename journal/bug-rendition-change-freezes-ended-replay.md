# A change of rendition freezes a replay of the first half

**Found by** a model that tested the clients independently. hls.js and Shaka Player neither ended nor continued at the end of the first half, if they had changed renditions during the second.

**Cause.** The edge ended only the tracks' playlists with the viewer's ended playlist. The new rendition listed the second half, which the loaded audio playlist lacked.

**Fix.** If the session plays separate audio, every other playlist of that replay ends there. Only a reload of the ended playlist continues.

**Failed attempt.** The first version did so for every session. A model that tested it independently found that a replay without separate audio then ended in the second half, if it had continued on another edge and returned.
With separate audio, such a return within the session's 32 s could freeze before this fix too, and still can (`returning-replay-gets-old-end`).

**Open.** The CDN and another edge do not know the session, so they keep the fault (`first_half_replay_never_ends_on_cdn_after_language_change`, `hls_js_freezes_at_end_of_first_half_replay`).

**Test.** `TestReplayOfAnotherRenditionEndsWithTheViewersEndedPlaylist`. The first case passes.

**Superseded** by [a later change](presentation-model.md), which fixes what is called open above.
