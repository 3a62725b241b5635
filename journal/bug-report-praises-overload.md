# The report said "good playback" at ten times the capacity

- **Found by** a model that compared the dashboard with benchmark reports.
- **How it showed.** The bitrate had fallen from 1,000 to 80 kbit/s.
- **Cause.** `bitrate_ratio` compares with what the capacity allows, so it stays near 1 in any overload.
- **Fix.** The report has `capacity_ratio`, and a value below 0.85 is a finding.
- **Cost.** One optional field in the report.
- **Test.** `TestPageStatesWhatViewersGot`
