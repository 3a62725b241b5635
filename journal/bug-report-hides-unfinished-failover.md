# The report said "Kept" above "failover: never"

- **Found by** a model that compared the dashboard with benchmark reports.
- **How it showed.** 80 viewers were frozen for 35 s in a cluster without room.
- **Cause.** The checker exempts those viewers, and the page did not say so.
- **Fix.** The rows for failover and lag become warnings that name the exception.
- **Cost.** None.
- **Test.** `TestPageStatesWhatViewersGot`
