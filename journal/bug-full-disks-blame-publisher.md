# With full origin disks, the alarm blamed the publisher

- **Found by** a model that tested the operator's tools independently.
- **How it showed.** The off-air alarm said "Check the publisher and its encoder".
- **Cause.** `diagnoseSource` ignored `UploadError`.
- **Fix.** It quotes the error unless two replicas accept uploads.
- **Cost.** None.
- **Test.** `TestOffAirAlarmNamesAnOriginThatRefusesUploads`
