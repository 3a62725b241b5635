# An active date range left the live playlist

**Found by** a model that tested stock HLS players and the CDN independently.

**Symptom.** A viewer who joined 16 s into a break of 30 s got no cue, against section 6.2.1 of RFC 8216.

**Cause.** The tag is stored with one entry, and left with it.

**Fix.** Windows keep and push the latest 64 entries with a date range, and a playlist repeats those that reach its segments. The browser player dispatches each once.

**Rejected or wrong.** Repeating the tag in every entry would give native clients the cue many times.

**Cost.** Up to 64 more entries per channel in a window. A range without any duration is not repeated.

**Tests.** `TestLivePlaylistKeepsADateRangeUntilItHasPassed`.
