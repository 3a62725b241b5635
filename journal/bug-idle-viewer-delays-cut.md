# Viewers froze while an idle viewer delayed a capacity cut

- **Found by** a model that tested the rules for address prefixes independently.
- **Symptom.** Beside one viewer whose channel had just stopped, 24 viewers on a narrowed uplink froze for 16 s in total.
- **Cause.** The silent prefix disputes a cut for up to four segments, and the flows could not adapt without one.
- **Fix.** [They now can](bug-shared-link-stalls.md). The cut is as late as before, but the same case has no freeze.
- **Cost.** See that entry.
- **Test.** `TestViewersBehindAFullLinkLowerTheirQualityWithoutACut`, case "sudden narrowing".
