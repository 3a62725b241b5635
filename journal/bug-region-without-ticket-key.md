# A region that had missed a ticket rotation raised no alarm

- **Found by** a model that tested HLS and the operator's tools independently.
- **Symptom.** `status` and the dashboard were green, while every viewer that crossed into or out of that region got status 403.
- **Cause.** Each steering node's key was compared only with the edges of its own region.
- **Fix.** It is compared with the edges of all regions.
- **Cost.** None.
- **Test.** `TestVerdictNamesARegionThatMissedATicketRotation`.
