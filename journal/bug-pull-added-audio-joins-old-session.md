# A pull lost its sound when its only server was replaced

- **Found by** a model that tested pulls independently, with mock origins and real publishers.
- **Symptom.** The new server had its own encoder and another `GROUP-ID`. The audio was gaps until the end. 293b9ee2 kept it.
- **Cause.** The audio was a new track, and joined the old session before the video had noticed the restart.
- **Fix.** Added audio or subtitles wait until a video track has passed on a segment. They begin with that segment, where they began three segments back, which repeated the sound of a renamed track.
  The other tracks take their newest URLs first, because the video otherwise stayed on a replaced server that still worked.
- **Failed attempt.** Recognizing the track by its `NAME` fixed the tester's case, but not one in which that changed too.
- **Cost.** Such a track begins up to one segment later, with the same media.
- **Tests.** The cases "only server is replaced" and "audio is renamed" in `TestPullAirsEachSegmentOnceThroughUnusualPlaylists`.
- **A bug that these showed.** A restart on another host repeated one segment if it was noticed late in a segment's interval. It now counts from the time at which the newest segment was listed.
