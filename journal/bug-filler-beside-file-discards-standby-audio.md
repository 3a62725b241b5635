# A standby's audio is discarded if the channel has filler beside another file

- **Found by** a model that tested the core independently, on real processes.
- **Symptom.** One audio upload of the primary is lost, and its next one misses the rendition deadline. The channel has filler for the lost file, and a locked standby's accepted file for that time is nowhere. Release 0.6.0 loses it too.
- **Cause.** One entry then has both files of the track. `ComputeMissingMask` counts a track as present unless all its files are filler, so the timeline has no `Hole`, and equal timestamps prove the standby's candidate to be covered.
- **Built, and not in the product.** A `Hole` also has the tracks that lack one of their files. On real processes, both channels then kept the file as a copy.
  A replica replays its log by the rules, so with a stored log of version 8 it would add copies whose files it has deleted,
  and renumber the missed media. It needs a new version of the commands and the data directory, which this release does not make.
- **Test.** `TestStandbysAudioIsKeptIfTheChannelHasFillerBesideAnotherFile` is an expected failure.
