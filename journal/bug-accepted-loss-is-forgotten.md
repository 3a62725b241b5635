# A restarted replica forgot that a loss was accepted

- **Found by** a model that examined the operator's procedures.
- **Symptom.** After `recover --accept-loss`, a replica that restarted waited for the lost files again, and was not ready.
- **Cause.** The decision was only in each replica's memory.
- **Fix.** The leader appends it to the log, where it lasts until the absent replica is readmitted. Until it is committed, each replica also reports it to its partner.
- **Cost.** One more control command and one more field in peer messages, which older replicas ignore.
- **Test.** `TestAcceptedLossOutlastsARestart` and `TestAcceptedLossLastsUntilTheReadmission`.
