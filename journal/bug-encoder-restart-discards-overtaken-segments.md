# Segments that a restarted encoder's playlist overtakes are discarded

- **Found by** a model that tested ingest independently.
- **Symptom.** Listed segments of one rendition arrive after the first playlist of the restarted encoder. They get status 200 and stay gaps, although they are under 10 s late. No publisher restart is needed.
- **Cause.** Once a playlist has a new clock, `getListingExpiry` ends the listings of the old one 1 s after their last update, because the new process can reuse their file names. The late files match no listing and never reach the switcher.
- **Attempt.** An expiry of 10 s saved them, but failed `TestFileOfARestartedEncoderMatchesNoEarlierListing`. Against real processes, the first segment of the restarted encoder was then lost.
- **Test.** `TestLateRenditionNearEncoderRestart/encoder-restart-discards-overtaken-segments` is expected to fail. Its control delivers the late files before that playlist.
- **Fix.** Each encoder process is [assembled alone](encoder-sessions.md).
