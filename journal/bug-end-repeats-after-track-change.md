# The Go client repeated an `End` after a track change

- **Found by** a model that tested the clients independently. Another reproduced it with real processes.
- **Symptom.** A replay has delivered its `End`. After `SelectTracks` and `ReturnToLive`, it delivered the same `End` again. In the middle of a replay, the same two calls gave no `Skip` and no `Jump`.
- **Cause.** `Viewer.Select` resets the playhead, as for a seek. `ReturnToLive` then found that nothing had been delivered, and joined anew.
- **Fix.** `Viewer.ChangeTracks` keeps the replay's live point, and the timeline position of the first unread entry.
- **Failed attempt.** A first version inferred a change of tracks in `Select` from an unchanged position. That missed every application with unread segments.
- **Test.** `TestReturnToLiveAfterTrackChangeRepeatsNoEnd`, `TestReturnToLiveAfterTrackChangeContinuesAtFirstUnreadSegment`, `TestReturnToLiveAfterChangeOfTracksReportsItsSkip`.
