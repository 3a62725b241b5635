# The last audio file was lost if it outlasted its video

- **Found by** a model that tested ingest independently.
- **Symptom.** When Shaka Packager stopped, 1.43 s of saved video had no sound.
- **Cause.** Without `EXT-X-ENDLIST`, a remainder took only a file that ended within 400 ms of the video.
- **Fix.** It takes any file that begins during the video, as before a splice. Trimming it would change the encoder's bytes, and is impossible with encryption.
- **Cost.** The filler at a restart lasts at least as long as that excess.
- **Test.** The recordings of Shaka Packager in `TestFaultInFirstUploadsLosesNoOtherMedia`.
