# `BANDWIDTH` can be below the peak bitrate (open)

**Found by** a model that compared the playlists with the rules of HLS.

**Cause.** It is the peak of the last 16 segments divided by 1.1, and at most 1.25 times the nominal bitrate. A player loads it once, before the later segments exist.

**Attempt.** The rule without the divisor and the cap was computed for 74 joins on each of two x264 encodes of 300 s at 300 kbit/s, with bursts of noise. The table compares it with the peak of the next 60 segments.

| Maximum rate of the encode | Rule | Median, times nominal | Joins below the peak | By over 10% |
|---|---|---|---|---|
| Nominal | Present | 1.03 | 74 | 70 |
| Nominal | Measured peak | 1.13 | 70 | 0 |
| Twice nominal | Present | 1.04 | 74 | 56 |
| Twice nominal | Measured peak | 1.15 | 56 | 0 |

No rule from past segments bounds the later ones. The measured peak would keep Apple's tolerance of 10%, but hls.js would need a 10% faster link for each rendition.
It was not adopted, because its effect on the scenarios' bitrate was not measured. It is the option to try next.

**Test.** `TestMultivariantPlaylistFollowsTheRulesOfHLS` expects the failure.
