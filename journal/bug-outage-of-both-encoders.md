# An outage of both encoders left no gaps

- **Found by** a model that tested the write path independently.
- **Symptom.** 10 s were missing, with two discontinuities and no gap.
- **Cause.** A takeover begins a period, across which timestamps show no outage.
- **Fix.** A takeover adds gaps for the silence, as far as the new encoder's playlist has skipped files.
- **Cost.** None.
- **Test.** `TestOutageOfBothEncodersBecomesGaps`.
