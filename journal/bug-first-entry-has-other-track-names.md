# The first entry had other track names than the rest

- **Found by** models that tested DASH players and ingest independently.
- **Symptom.** The DASH replay of a CMAF ingest listed 1 s of audio beside 20 s of video. If ffmpeg's first multivariant playlist was lost, the first cues were absent.
- **Cause.** A track's ID comes from its name. An entry without a multivariant playlist has inferred names, and CMAF ingest withheld that playlist for a track's first segment. An MPD described a period by its first fullest entry.
- **Fix.** CMAF ingest declares its tracks with their first segments; the session already waits for a ladder that can grow.
  A period lists the newest names, serves the renamed audio under them, and lists every subtitle track. Cues that have left under an inferred name travel again in the first entry with the declared one.
- **Rejected.** Listing both audio tracks would let a player choose the one with a single segment. Keeping the inferred names would lose the encoder's languages.
- **Tests.** `TestCMAFTracksHaveTheirNamesFromTheFirstEntry`, `TestMPDListsAllAudioOfATrackThatIsRenamedWithinAPeriod`, `TestFaultInFirstUploadsLosesNoOtherMedia`.
