# An encoder's restart stopped VLC in fMP4

**Found by** the player matrix.

**Symptom.** VLC 3 showed nothing after the discontinuity.

**Cause.** It restarts its demultiplexer there, but loads an initialization section only at its start and at a change of rendition.

**Fix.** VLC's playlists list the first segment after a discontinuity as the whole saved segment, which begins with the initialization section. On the CDN it has its own live playlist for that.

**Cost.** Encrypted channels and replays on the CDN do not have it.

**Tests.** `TestVLCGetsTheInitSectionInTheFirstSegmentAfterADiscontinuity`, `TestVLCAndGStreamerPlayThroughAnEncoderRestartInFMP4`.
