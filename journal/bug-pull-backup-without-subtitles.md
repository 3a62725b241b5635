# A backup without subtitles was pulled as further renditions

- **Found by** a model that tested pulls independently, with mock origins and real publishers.
- **Symptom.** The channel had four renditions from two encoders, 30 files were unplaced, and the replay had no sound.
- **Cause.** A variant was a backup only if its groups had exactly the renditions of the first one's.
- **Fix.** It suffices that the renditions of one include those of the other, and that both or neither have separate audio.
- **Limit.** A track that only a later server lists is not pulled.
- **Test.** "backup lacks the subtitles" in `TestPullAirsEachSegmentOnceThroughUnusualPlaylists`.
