# During an edge's restart the dashboard said "No viewer is connected"

- **Found by** a model that tested the operator's tools independently.
- **How it showed.** It said so for 1 to 2 s while 30 viewers played.
- **Cause.** The new process reported no viewers before the edge that had taken them sent its next report.
- **Fix.** While steering has placements that no report covers, the headline is "No edge reports a viewer yet". The count still trails by up to one report.
- **Cost.** None.
- **Test.** `TestLoadWithoutReportedViewersIsNoEmptyAudience`
