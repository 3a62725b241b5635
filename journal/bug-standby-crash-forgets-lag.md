# A standby forgot its encoder's lag in a crash

- **Found by** a model that tested the fix for delayed encoders independently.
- **Symptom.** The standby's encoder was 6 s behind, and its publisher crashed and restarted. A later takeover repeated three or four segments.
- **Cause.** The lag was written only with a new end of the channel, which a standby does not record while all its segments are covered.
- **Fix.** A standby writes it when it discards covered segments.
- **Cost.** One more synced file for each segment of a standby.
- **Test.** `TestStandbyKeepsTheLagOfItsEncoderThroughACrash`.
