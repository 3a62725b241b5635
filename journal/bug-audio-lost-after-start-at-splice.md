# A publisher that started at a splice discarded the audio after it

- **Found by** a model that tested the fix independently, in a Go test.
- **Symptom.** The entries after a forward splice had no audio if that had crossed the splice before the publisher's first video.
- **Cause.** The first video began a new period, although the audio had shown that the timestamps did not go back.
- **Fix.** The video then stays in the audio's period.
- **Test.** `TestAudioThatReachesASpliceBeforeTheFirstVideoIsCarried`.
