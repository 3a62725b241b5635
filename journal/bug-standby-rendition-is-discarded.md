# A standby's file was discarded although the channel had only filler for it

- **Found by** a model that tested the core independently, on real processes.
- **Symptom.** Two locked encoders are healthy, and one upload of one of the primary's renditions is lost. The replay kept the filler, and the standby's accepted file was nowhere.
- **Cause.** [The proofs](bug-estimates-discard-media.md) compared times and the number of audio tracks, but neither renditions nor subtitles. Unlocked encoders had the same fault.
- **Fix.** From command version 8 on, the selection records each entry that lacks a rendition or track as a hole, until a late file fills it. A candidate that has one of those files, and may have the hole's time, becomes a copy.
- **Rejected.** Breaking the span at such an entry: a rendition that is always late would make the origin keep every segment of the standby. Counting renditions: two encoders can lack different ones.
  Filling the entry with the standby's file: an entry has the media of one encoder, whose initialization section and keys differ from the other's.
- **Cost.** A lost file keeps one segment of a locked standby, or 60 s of an unlocked one. Beside a hole, a decision waits up to 11 s for late files.
- **Tests.** `TestStandbysSegmentIsKeptIfTheChannelLacksOneOfItsRenditions`, `TestLockedStandbyReplacesAnEncoderWithAStoppedRendition`.
