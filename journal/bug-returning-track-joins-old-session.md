# A track that returned to a pull joined the backup's session

- **Found by** a model that repeated the pull's tests on a loaded machine, where 2 of 88 runs failed.
- **Symptom.** The backup lacked a rendition or the audio. After the pull had returned to the primary, that track was gaps until the end.
- **Cause.** If its playlist reached ingest first, ingest added it to the backup's session, which lacked it. Only a track without any segment waited for the others to open the new session.
- **Fix.** A track that has missed a generation waits for that too.
- **Wrong guess.** Listing that track late, or delaying requests at random, did not show it, because it also waits for the other tracks' downloads while a backup is live. With a dead backup, 37 of 60 seeds failed, and none after the fix.
- **Test.** `TestPulledTrackReturnsToTheNewSessionInAnyOrder`.
