# `recover` gave up a file's only copy without consent

- **Found by** a model that tested the operator's procedures independently.
- **Symptom.** Within 20 s of a replica's crash, the command succeeded without `--accept-loss`, although both survivors lacked the same file.
- **Cause.** It counted the awaited files, and a file is awaited only once the absent replica is suspended.
- **Fix.** It also counts each saved file that this replica lacks and its partner has denied having.
- **Cost.** The command scans the table of files.
- **Test.** `TestRecoveryBeforeTheSuspensionNeedsConsentToALoss`.
