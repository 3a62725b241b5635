# Backups from before a channel's first entry left no gaps

- **Found by** a model that tested restores independently.
- **Symptom.** Edges kept listing the lost segments of a stopped channel, each with status 404, and the origin forgot the end of its stream.
- **Cause.** A gap was derived from the entry before it. Without one, the lost entries counted as expired, and nothing replaced them at the edges.
- **Fix.** The shield's outline of its newest entry stands in for that entry. After a wipe the edges drop their entries, so there are still no gaps.
- **Cost.** The rule needs command version 5.
- **Test.** `TestLossOfAWholeChannelLeavesGapsAndItsEnd`.
