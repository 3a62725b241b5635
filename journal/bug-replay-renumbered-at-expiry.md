# A replay was renumbered when the end of a stream expired

- **Found by** a model that checked the fixes for replay independently.
- **Symptom.** A stream restarted quickly during a replay. One retention later, every media sequence number of its playlist rose by one.
- **Cause.** The segments after an omitted end take its number, and the edge knew only of retained ends.
- **Fix.** The feed carries each channel's latest 16 ends, also after they expire. A replica that starts from a snapshot now publishes those, and the older date ranges that it had left out. A count in each entry was not built: it would differ between replicas during an upgrade.
- **Cost.** The snapshot holds up to 16 expired ends per channel, for the case that all nodes restart at once. An older replica ignores them.
- **Test.** `TestReplayKeepsItsNumbersWhenLaterEndsExpire`, `TestSnapshotGivesTheFeedItsOlderEndsAndDateRanges`, `TestSnapshotKeepsTheLatestExpiredEnds`.
