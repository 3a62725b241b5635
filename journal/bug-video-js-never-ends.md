# video.js does not report the end of a live stream (open)

- **Found by:** A model that tested the clients independently.
- **Symptom:** It shows every frame, and then stays on the last one without `ended`.
- **Cause:** It checks for `EXT-X-ENDLIST` only after it has appended a segment. Because an encoder may restart, the tag follows the last segment by `--end-delay`.
- **Failed attempt:** The playlist listed the end's own entry as a gap of 1 ms, whose body was two MPEG-TS null packets. video.js then ended in both containers, live and
  in a replay. But hls.js (`fragGap`) and Shaka Player (error 1011) no longer did, and we found nothing in a playlist request that tells the three apart.
  To withhold the last segment until the end instead would delay it for everybody, and was not built.
- **Further attempts,** behind a plain web server, with one run each in MPEG-TS and in fMP4 with separate audio. Cells count the runs that ended.

  | Added with `EXT-X-ENDLIST` | video.js | Shaka Player | hls.js |
  |---|---|---|---|
  | An empty segment of 0 s, with or without `EXT-X-GAP` | 2 | 2 | 0 |
  | An empty `EXT-X-PART` with `GAP=YES` | 2 | 0 | 0 |
  | An `EXT-X-PART` that equals the last segment | 2 | 2 | 1 |

  By their sources, video.js needs one more file after the tag has appeared, and hls.js ends only if the last file has media that it has buffered. Only withheld media meets both.
- **Workaround:** The lines in docs/guides/hls.md ended it on an edge in 2 of 2 runs, and behind the gateway in 1 of 2.
