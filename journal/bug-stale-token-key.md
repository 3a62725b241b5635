# Nothing reported a steering node that had missed a token rotation

- **Found by** a model that tested the operator's tools independently.
- **How it showed.** 22 of 60 viewers with a valid token were denied for good, while `status` exited with 0.
- **Cause.** Only ticket keys were compared.
- **Fix.** Steering's status names its token keys, and any difference is an alarm. Native viewers also [ask other nodes after a denial](bug-forged-denial.md).
- **Cost.** None.
- **Test.** `TestVerdictNamesASteeringNodeWithOtherTokenKeys`
