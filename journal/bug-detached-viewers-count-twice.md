# Viewers without an edge counted twice

- **Found by** a model that compared the dashboard with benchmark reports.
- **How it showed.** The same 78 viewers were "frozen" and "cannot get in".
- **Cause.** Steering adds the delay of a refused failover to both sums.
- **Fix.** The dashboard and `status` subtract it from the waiting viewers. The metrics are unchanged.
- **Cost.** None.
- **Test.** `TestDetachedViewerIsEitherFrozenOrWaiting`
