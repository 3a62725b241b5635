# A rehearsal gave no verdict on lag

- **Found by** a model that reviewed the checks independently.
- **How it showed.** `spillway rehearse` could exit with 0 while viewers trailed beyond the limit.
- **Cause.** It has no publisher, so its checker knew no live point.
- **Fix.** A segment's first delivery to any viewer of the machine stands for its save. That is later than the save, so it gives no false violation.
- **Cost.** None. A delay that all viewers share stays invisible. Durability, integrity, capacity and failover need facts that no viewer has, and are reported as not checked.
- **Test.** `TestRehearsalMeasuresLagAgainstOtherViewers`
