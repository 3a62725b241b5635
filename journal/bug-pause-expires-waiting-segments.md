# A long pause discarded segments that were only waiting

- **Found by** a model that tested the core independently.
- **Symptom.** After a stall of the spool's disk of 50 s, 20 s of the replay were gaps. A SIGSTOP of 32 s between a file and its playlist lost that file. An encoder's pause of 14 s between audio and its video lost that audio.
- **Cause.** The timeouts for a playlist, a takeover and video ran on the wall clock, also while nothing could arrive.
- **Fix.** The publisher's pauses do not count towards the 30 s. Audio does not expire while its encoder is silent in all tracks, and its timeout begins again with the next segment.
- **Cost.** A crashed encoder's last audio stays in memory and in the waiting directory until the channel continues or ends.
- **Test.** `TestPauseDoesNotCountTowardsTheWaitForAPlaylist`, `TestAudioWaitsForItsVideoThroughAPauseOfTheEncoder`.
