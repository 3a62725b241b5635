# Segments with their own initialization section vanished

- **Found by** a model that tested the write path independently.
- **Symptom.** They got status 200, and there was no entry, error or omission.
- **Cause.** Every file that begins with `ftyp` counted as an initialization section.
- **Fix.** One that also has a fragment is a segment.
- **Cost.** None.
- **Test.** `TestSegmentsWithTheirOwnInitSectionAreCarried`.
