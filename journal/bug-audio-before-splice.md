# The last audio file before a splice or the end was lost

- **Found by** a model that tested ingest independently.
- **Symptom.** 3 of 3 splices lost up to 1.6 s of audio, and Shaka Packager's streams their last 1.4 s.
- **Cause.** An entry waited for audio only if a whole file was missing. The rest was left to the next entry, which a splice prevents.
- **Fix.** A short entry waits until its deadline. Any other whose audio ends early waits 250 ms. Always waiting for the deadline was not built: audio drifts, so most entries would be 700 ms later.
- **Cost.** Entries whose separate audio ends over 100 ms early are up to 250 ms later, and short ones up to 700 ms.
- **Test.** `TestLastAudioFileBeforeASpliceIsCarried`.
