# A local playlist called saved segments a gap

- **Found by** the fault campaign, seed 13010.
- **How it showed.** After a long outage, a mobile viewer's playlist marked 38 numbers as a gap. The last four were saved, and had passed in the background.
- **Cause.** From the eighth skip before a segment, further ones extended the last tag and took its reason.
- **Fix.** A reason that claims no absence replaces one that does.
- **Cost.** None.
- **Test.** `TestMergedSkipCallsNoSavedSegmentAGap`
