# The model of hls.js could lose its audio for good

A model that tested the edge's limits independently found it, while it traced players that stayed frozen after a failover.

**Symptom.** After a failed audio playlist, the model changed its pathway, kept loading video, and never delivered another segment.

**Cause.** It reloaded the audio only if the track's URL differed. The temporary pathway of a failover and the new edge's own have the same audio URL.

**Fix.** A change of pathway is a change of track. In hls.js 1.7, `ContentSteeringController` gives each clone its own audio group, and
`AudioTrackController.switchLevel` selects and loads a track whenever the groups change. We read that source, and did not run this case in a browser.

**Test.** `TestReloadsAFailedAudioPlaylistOnAnotherPathwayWithTheSameURL`.
