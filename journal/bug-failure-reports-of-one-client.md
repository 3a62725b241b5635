# One token kept a healthy edge suspended

- **Found by** a model that tested the access checks independently.
- **Symptom.** Six joins per second with `exclude=` left up to 18 of 90 viewers refused beside a half-empty edge.
- **Cause.** Failure reports were counted by request.
- **Fix.** Requests still cause a probe, but a suspension needs as many different clients. A suspended edge that has reported or passed a probe since is used before a viewer is refused.
- **Cost.** If all viewers share one subject, a dead edge keeps getting tickets until its probe fails.
- **Test.** `TestFailureReportsCloseNoWorkingEdgeToOtherViewers`.
