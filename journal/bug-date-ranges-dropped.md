# Date ranges and dates did not reach viewers

- **Found by** a model that tested ingest independently.
- **Symptom.** A range after the last segment was dropped, and a viewer that joined 20 s into one of 120 s did not get it. A date with the zone `+01` was ignored.
- **Cause.** Tags travelled only with the next segment, a range only once, and zones needed minutes.
- **Fix.** A trailing range joins the last segment. One that the encoder still lists is repeated in every sixth entry until its end. A zone can lack minutes.
- **Cost.** Replays and the `client` package have a long range several times.
- **Test.** `TestDateRangeAfterTheLastSegmentIsSentWhileItApplies`.
