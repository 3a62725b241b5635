# The Go client repeats an `End` after a track change

- **Found by** a model that tested the clients independently. Another reproduced it with real processes. **It is open.**
- **Symptom.** A replay has delivered its `End`. After `SelectTracks` and `ReturnToLive`, it delivers the same `End` again.
- **Cause.** `Viewer.Select` resets the playhead, as for a seek. `ReturnToLive` then finds that nothing has been delivered, and joins anew.
- **Fix.** None was attempted. A track change would have to keep the playhead's record of delivered entries.
- **Test.** `TestReturnToLiveAfterTrackChangeRepeatsNoEnd`, an expected failure.
