# Two healthy encoders alternated after a restore

- **Found by** a model that tested the operator's tools independently.
- **Symptom.** After a restore, the channel changed its encoder every 3 s without end, and a quarter of its frames were repeats.
- **Cause.** A replica delays an upload that is ahead of the channel's cadence. A takeover repeats media and so puts the timeline ahead, and the delay of the next upload then outlasted its session's lease. That caused the next takeover.
- **Fix.** While another session could take over, `LimitHold` ends the delay within the lease. Such a segment can be saved earlier than viewers expect it.
- **Test.** `TestHoldOfAnEarlyUploadEndsWithinTheLease`.
