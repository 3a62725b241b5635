# Encrypted segments became gaps when the encoder made them longer

- **Found by** a model that tested ingest independently.
- **Symptom.** With `-hls_init_time 2 -hls_time 6`, viewers got 850 of 1,150 frames.
- **Cause.** Three usual durations alone counted as an outage.
- **Fix.** Such a segment waits for its successor, and is an outage only if that is short again. Deleting the rule was tried first: it carried an outage of 18 s without its keyframes.
- **Cost.** The first long segments wait 1.5 usual durations. Without separate audio, one intact segment of that kind still cannot be told from an outage.
- **Test.** `TestEncryptedSegmentsThatGetLongerAreCarried`, `TestLongEncryptedSegmentIsIntactIfItsAudioHasArrivedMeanwhile`.
