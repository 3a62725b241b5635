# Ingest declared HE-AAC as AAC-LC

- **Found by** a model that tested ingest independently.
- **Symptom.** `mp4a.40.5` in the encoder's `CODECS` became `mp4a.40.2`.
- **Cause.** The format in the media's headers always won, and an ADTS header names only the core.
- **Fix.** A declared HE-AAC format replaces a measured AAC-LC.
- **Cost.** None known. The test has AAC-LC headers, and no real HE-AAC media.
- **Test.** `TestDeclaredHighEfficiencyAACIsKept`.
