# Renamed audio tracks changed a live playlist's numbers

**Found by** a model that tested the core independently. ffmpeg's track names depend on its number of renditions.

**Symptom.** After an encoder's restart, one media sequence number of the English playlist named two files in successive reloads.

**Cause.** A playlist follows its language across a change of names, but the origin continued file numbers by name, or else from the first track of the kind.

**Fix.** `ContinueLanguages` continues a track from the previous entry's track of the same language. It applies from command version 5, so older logs replay as before.
`TrackOffsets` holds no languages, so the first entry after lost ones still goes by name.

**Test.** `TestRenamedAudioContinuesTheNumbersOfItsLanguage`.
