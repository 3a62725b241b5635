# A retry after EXT-X-ENDLIST was broadcast again

- **Found by** a model that tested ingest independently.
- **Symptom.** Segment 3 and its playlist were repeated after the end, and the replay was 0 1 2 3 4 3. A retry after the end delay also started the ended stream again.
- **Cause.** `findClock` took any repeated path for a restarted encoder, and the switcher forgot its recent uploads at the end of a stream.
- **Fix.** A listing keeps its file's digest. For 2 minutes after the last segment of an ended playlist, the same bytes are a retry, unless the playlist's first file has been repeated too or a new playlist lists them within 1 s.
- **Failed attempt.** Treating the first file as a retry as well discarded a directory that was pushed twice.
- **Cost.** A retry of a stream's first file together with its first playlist still equals a restart.
- **Test.** `TestRetryAfterEndListIsDiscarded`.
