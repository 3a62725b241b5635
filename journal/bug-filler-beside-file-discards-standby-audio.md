# A standby's audio is discarded if the channel has filler beside another file

- **Found by** a model that tested the core independently, on real processes.
- **Symptom.** One audio upload of the primary is lost, and its next one misses the rendition deadline. The channel has filler for the lost file, and a locked standby's accepted file for that time is nowhere. Release 0.6.0 loses it too.
- **Cause.** One entry then has both files of the track. `ComputeMissingMask` counts a track as present unless all its files are filler, so the timeline has no `Hole`, and equal timestamps prove the standby's candidate to be covered.
- **Fix.** From command version 9 on, a `Hole` also has the tracks that lack one of their files.
- **Cost.** The data directory has version 9. With the same rule in version 8, a replay of a stored log would add copies whose files are deleted.
- **Test.** `TestStandbysAudioIsKeptIfTheChannelHasFillerBesideAnotherFile`.
