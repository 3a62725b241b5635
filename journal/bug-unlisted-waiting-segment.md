# An accepted segment was lost if its encoder crashed

- **Found by** a model that was fixing ingest.
- **Symptom.** A segment that had status 200 was discarded after 30 s if no later playlist listed it.
- **Cause.** A restarted publisher knew no listing, and nothing listed a file whose encoder had died before the playlist.
- **Fix.** Playlists are stored beside waiting files, and their channel is opened without an upload. A clear file with the playlist's next name is listed by ingest after 10 s, or when the encoder restarts.
- **Cost.** Such a file has no tags. A playlist that is over 10 s late cannot add them.
- **Not possible.** An encrypted file that was never listed has an unknown key and IV.
- **Failed attempt.** Restored listings first matched the files of a restarted encoder with the same names.
- **Test.** `TestWaitingSegmentIsSavedIfItsEncoderCrashes`.
