# The dashboard's total of joins fell

- **Found by** a model that compared the dashboard with benchmark reports.
- **How it showed.** After a surge it read 312, 303 and 300.
- **Cause.** It extrapolated the newest window by 3 s, as if the joins continued.
- **Fix.** It adds up only what it has observed.
- **Cost.** The totals trail by up to 6 s.
- **Test.** `TestTotalOfJoinsDoesNotFallAfterASurge`
