# A restore changed the discontinuities and tracks of listed entries

- **Found by** a model that tested the operator's procedures independently.
- **Symptom.** Discontinuities moved to the first gaps, which froze Shaka Player. The gaps had the backups' tracks, so joins had no audio.
- **Cause.** Shields reported only the number of discontinuities.
- **Fix.** They also report the positions of the latest 64, and the newest entry's renditions and tracks, which the gaps after the last discontinuity get.
- **Cost.** Command version 4. A spool reports neither, and a shield knows only the positions that it has seen.
- **Test.** `TestLossKeepsTheDiscontinuitiesAndTracksThatAShieldHasSeen`.
