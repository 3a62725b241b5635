# A pull lost its sound when its only server was replaced

- **Found by** a model that tested pulls independently, with mock origins and real publishers.
- **Symptom.** The new server had its own encoder and another `GROUP-ID`. The audio was gaps until the end. 293b9ee2 kept it.
- **Cause.** The audio was a new track, and joined the old session before the video had noticed the restart.
- **Fix.** Added audio or subtitles wait until a video track has passed on a segment. After a restart, they begin where the video has.
- **Failed attempt.** Recognizing the track by its `NAME` fixed the tester's case, but not one in which that changed too.
- **Cost.** Such a track begins up to one segment later, with the same media.
- **Tests.** Both cases "only server is replaced" in `TestPullAirsEachSegmentOnceThroughUnusualPlaylists`.
