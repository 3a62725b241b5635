# A long encrypted segment ended the publisher

- **Found by** a model that tested ingest independently.
- **Symptom.** A 21 s AES-128 segment among 10 s ones caused a nil dereference in a timer, which ended every channel.
- **Cause.** `splitIntoGaps` could exceed an entry's limit, and the check for that read the gap's missing clip.
- **Fix.** Gaps stay within the limit. A panic in a channel resets only that channel, and is reported as an error.
- **Cost.** None.
- **Test.** `TestEncryptedOutageOfAnyDurationBecomesGaps`, `TestPanicInATimerIsConfinedToItsChannel`.
