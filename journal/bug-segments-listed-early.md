# Segments that were listed over 10 s earlier were dropped

- **Found by** a model that compared two releases.
- **Symptom.** Viewers got 250 of 400 frames.
- **Cause.** A listing expired 10 s after its playlist.
- **Fix.** A listing ahead of the last file lasts while files keep arriving.
- **Cost.** None.
- **Test.** `TestSegmentsThatAreListedInAdvanceAreCarried`.
