# Rebalancing overfilled its destination

- **Found by** a model that tested delivery independently.
- **Symptom.** Beside a channel of 32 kbit/s, moved viewers alone made a demand of up to 117 Mbit/s on an edge of 100.
- **Cause.** The edge admitted them by the ticket's demand, which is the region's mean.
- **Fix.** It uses the highest rendition of the viewer's own channel within its bitrate limit.
- **Cost.** A viewer on a slow link may stay although it would have fitted.
- **Test.** `TestRebalancingTicketAdmitsByTheViewersOwnDemandOrForAFailover`.
