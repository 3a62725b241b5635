# On DASH, ffmpeg repeats a live stream's short last segment and never exits

Open. It is ffmpeg's own fault.

- **Found by** a model that tested upgrades independently. Its recording had the last segment three times.
- **Cause.** In `libavformat/dashdec.c`, a dynamic MPD sets `is_live`, and a later static one does not clear it. Each reload rounds the position down to a whole second, and continues with the first segment from there. That is the last segment again if it is shorter than a second.
- **Measured** with ffmpeg 5.1.9 and a last segment of 0.6 s, 15 s after the end, in one run each:

| Source | Repeated frames | ffmpeg has exited |
|---|---|---|
| Spillway, DASH | 855 | No |
| ffmpeg's own DASH output from a plain web server | 8,817 | No |
| Spillway, HLS | 0 | Yes |

- **Why it is not fixed.** By that source, no MPD ends a live input. Refusing the repeat would need a record of the segments that one player has fetched, which the CDN cannot have, and would also refuse a retry. It was not built.
- **Test.** The expected failure `ffmpeg_misses_end_of_live_dash`, also with `--plain-server`.
