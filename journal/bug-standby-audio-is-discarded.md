# A standby's audio file was discarded although the channel had only filler for it

- **Found by** a model that tested the origin's fixes independently, on real processes.
- **Symptom.** One audio upload of a locked primary is lost. The origin kept the standby's next segment as a copy, and discarded the one with that file.
- **Cause.** Ingest defers audio that is absent at the deadline, so its gap is in the next entry. [The hole](bug-standby-rendition-is-discarded.md) had only the time of that entry's pictures.
- **Fix.** A hole in a track begins where its entry's audio begins. So does a standby's candidate when it is compared with the holes.
- **Cost.** A lost audio file keeps two segments of a locked standby.
- **Test.** `TestStandbysAudioIsKeptIfTheChannelHasAGapForADeferredFile`.
