# One ticket took 2 Gbit/s from a steering node

- **Found by** a model that tested rights independently.
- **How it showed.** With `steering.media_budget: 1Mbps`, one ticket got 15,866 segments in 8 s from the start pathway, and `spillway_steering_media_bytes_total` stayed 0.
- **Cause.** The pathway had a constant rate of its own, which all joins shared, and no limit for a ticket.
- **Fix.** The pathway gets two thirds of `steering.media_budget`, and first parts one third. The default is now 3 Gbit/s, the sum of the two former rates, so a default node sends what it did.
  A ticket gets 24 segments and 96 other files, and is then redirected to its edge. The pathway is not offered unless the budget has room for a segment, and the metric counts it.
- **Options.** One pacer for both would use the budget better. But it allows only 100 ms of debt, and a surge of HLS joins would then take the first parts from native ones. It was not built.
- **Cost.** An operator who has set `media_budget` gets a third of it for first parts.
- **Tests.** `TestStartPathwayGivesOneTicketOneViewersShare`, `TestStartPathwayStaysWithinTheMediaBudget`.
