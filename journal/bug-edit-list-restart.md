# A restart that changed only the edit list had no discontinuity

- **Found by** a model that tested ingest independently.
- **Symptom.** With ffmpeg's `-copyts`, decode times went back under one `EXT-X-MAP`, whose bytes changed.
- **Cause.** `Clip.Describe` omitted the edit list.
- **Fix.** It includes the edit offset.
- **Cost.** None.
- **Test.** `TestChangedEditListIsADiscontinuity`.
