# Long encrypted audio files followed gaps for their own time

- **Found by** a model that tested ingest independently.
- **Symptom.** With AES-128 audio files of 6 s beside video segments of 2 s, the audio playlist lasted 22 s and the video's 18 s.
- **Cause.** Entries listed gaps before the first file had shown its duration, and again after each splice. An encrypted file cannot be split to fill them.
- **Fix.** An encrypted stream's audio is deferred for up to 11 s until its first file. The files' duration is remembered across splices, and gaps have that duration. A file that still overlaps gaps is listed with the rest of its time.
- **Cost.** If such a stream begins without audio, its audio playlist is empty for 11 s.
- **Test.** `TestLongEncryptedAudioFilesKeepTheVideosDuration`.
