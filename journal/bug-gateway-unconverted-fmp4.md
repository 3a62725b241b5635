# ffmpeg behind the gateway got a corrupt picture with E-AC-3 or FLAC

- **Found by:** A model that tested the clients independently.
- **Symptom:** 250 of 300 frames differed from the first rendition change on.
- **Cause:** The gateway passed on fMP4 that it could not convert, and libavformat reads only the first initialization section.
- **Fix:** The gateway and `watch` share one writer, which falls back on fragments for the first initialization section.
- **Cost:** None.
- **Test:** `TestConvertedSegmentsWithFLACShareOneInitializationSection`.
