# A new encoder inherited the lag of its predecessor

- **Found by** a model that tested the fix for delayed encoders independently.
- **Symptom.** An encoder fell 6 s behind, and was restarted together with its publisher. When that publisher took over again, three segments were missing without a gap.
- **Cause.** A publisher kept the lag through any restart of under a minute, and so took the new encoder's segments for older ones that the other publisher had saved.
- **Fix.** It keeps the lag only if the ingest has recognized the same encoder.
- **Test.** `TestNewEncoderOfARestartedPublisherHasNoLag`. In `TestTakeoverBetweenEncodersThatDriftApart`, the encoder that outlasts a restart now sets `ResumesSource`, as the ingest does.
