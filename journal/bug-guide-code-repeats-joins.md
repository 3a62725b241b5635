# The guide's code joined once for each error

**Found by** a model that tested stock HLS players independently.

**Symptom.** After an outage of 3 s, one Shaka Player sent about 30 joins.

**Cause.** The code started a timer for every critical error, and each join interrupted the previous one, which was another error.

**Fix.** At most one join is pending, for hls.js too.

**Cost.** None known.

**Tests.** `TestGuideCodeJoinsOnceAfterManyErrors`.
