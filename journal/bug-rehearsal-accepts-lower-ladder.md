# A rehearsal passed with a far lower ladder than the channel's

- **Found by** a model that tested the operator's tools independently.
- **How it showed.** It exited with 0, and reported 1,250% of the possible bitrate.
- **Cause.** The possible bitrate comes from the scenario's renditions.
- **Fix.** A ratio above 3 makes the run invalid, with a message that names the renditions.
- **Cost.** A smaller mismatch still raises the ratio.
- **Test.** `TestRehearsalWithALowerLadderThanTheChannelIsInvalid`
