# A restored origin ignored witnesses whose answers were long

- **Found by** a model that tested the core independently.
- **Symptom.** With 4,000 channels and 10 Mbit/s toward each replica, a restored origin used five numbers again, although seven witnesses were running.
- **Cause.** All answers, of 1.1 MB each, shared the link, and each had 1 s in all.
- **Fix.** The query ends 1 s after the last byte of any answer, or 5 s after it while one is incomplete, and at the latest after 5 minutes. A request that has timed out meanwhile is repeated.
- **Cost.** A replica's start now takes as long as those transfers. A witness that stops in mid-answer delays it by 5 s.
- **Test.** `TestStartingReplicasSkipTheNumbersOfShieldsAndSteeringNodes`, in which one answer is slow.
