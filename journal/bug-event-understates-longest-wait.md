# An event understated the longest wait

- **Found by** a model that compared the dashboard with benchmark reports.
- **How it showed.** A recorded peak of 17.4 s had been 29.2 s.
- **Cause.** The event kept the text of the poll with the most waiting viewers, and waits peak later. Its "up to" was also a 99th percentile.
- **Fix.** The event keeps the longest wait of all its polls, from the highest bucket.
- **Cost.** None.
- **Test.** `TestIncidentKeepsTheLongestWait`
