# An event kept a cause that held for one second

- **Found by** a model that compared the dashboard with benchmark reports.
- **How it showed.** Two minutes without a publisher were recorded as "The origin has no quorum".
- **Cause.** Among equally bad alarms, an incident kept the first text.
- **Fix.** It keeps the one that lasted longest.
- **Cost.** None.
- **Test.** `TestIncidentKeepsTheCauseThatLastedLongest`
