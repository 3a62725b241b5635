# An encoder's backlog after an outage was misplaced

- **Found by** a model that tested the core independently.
- **Symptom.** After a publisher's downtime, AES-128 renditions were up to 10 s apart, and lost segments left no gaps. After an outage of the link, the first audio file was discarded behind three of video.
- **Cause.** Three checks assumed that the first upload after an outage is punctual, whereas a backlog or a retry is late by up to the outage.
- **Fix.** A saved playlist position applies however late it is listed again. Renditions whose numbers were equal before a downtime are related by them after it. Gaps allow for a retry of 30 s. Audio resumes if any open entry has its time.
- **Cost.** An encoder that restarts in a downtime within its first 30 s can be taken for the same process. It then gets gaps for what it has skipped.
- **Test.** `TestEncryptedRenditionsKeepTheirEntriesThroughALongDowntime`, `TestRetriesAfterAnOutageAreSavedBehindItsGaps`.
