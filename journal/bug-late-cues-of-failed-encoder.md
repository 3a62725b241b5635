# Late cues of a failed encoder are lost (open)

- **Found by** a model that tested ingest independently. 0.5.0 has the bug too.
- **Symptom.** The last subtitle file arrives 1 s after its video, and the encoder crashes. After a backup's takeover or an operator's end, the replay lacks its cues, and `not_carried` is empty.
- **Probable cause.** `hasLeftoverCue` is false without a next entry, so no remainder entry carries them.
- **Fix.** None was attempted.
- **Test.** `late_cues_lost_when_encoder_fails` in `test/cases`, which is expected to fail.
