# A rendition's first upload after a downtime overtakes segments that stay gaps

- **Found by** a model that tested ingest independently.
- **Symptom.** The publisher is down for 10 s near a splice or an encoder restart. The first file that it then receives of one rendition has overtaken two or more others. The oldest fills its gap; the rest get status 200 and stay gaps.
- **Cause.** In the traced encoder restart, `assignPeriod` records no skipped segments for the first file, so the overtaken ones do not count as late. The oldest finds its slot and begins a run that never goes on air. The next continues that run, and `belongsOnAir` holds it as a segment of a standby.
- **Attempt.** Exempting from that rule a segment with the playlist clock of the run on air, a lower sequence number and no held predecessor. The test then showed no loss, nor did six schedules against real processes, four of them with a splice. It is not applied: it changes how a lagging standby with equal file names is classified, and has not had a full test run.
- **Test.** `TestLateRenditionNearEncoderRestart/first-upload-overtakes-two-segments` is expected to fail. Its control has no downtime.
- **Fix.** Each encoder process is [assembled alone](encoder-sessions.md).
