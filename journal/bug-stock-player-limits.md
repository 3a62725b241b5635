# Open bugs that follow from a stock player's own behaviour

**Found by** models that read or ran the players. Another reproduced each in a test that is expected to fail. None is fixed.

| Test | Cause | Obstacle |
|---|---|---|
| `chromium_fails_to_start_on_cdn_in_encoder_outage` | At its start the player needs a reload with a new entry. | A CDN shares its playlist, and cannot hold one viewer's reload. |
| `video_js_selects_unsupported_codec_after_move` | At a change of pathway the player enables every variant there, also HEVC in MPEG-TS. | No request identifies video.js, and all pathways must have the same variants. |
| `built-in-player-waits-for-silent-edge` | The model of Media3 aborts no download at a change of pathway. | Only the silent edge could end that response. |

The last one explains the violations of `broadcast.yaml` with `--scale viewers=0.12`: in a run that logged every request, the two viewers with violations
matched the only two segment responses that the edge's pause had interrupted. In another run on saturated cores, a viewer on a lossy link also waited 6.5 s for its first
segment from an edge. That did not recur, and its cause is unknown.

**Wrong guess:** that video.js never selects the HEVC variant. Without a style sheet its element had the size of the lowest rendition, so it did not climb.

**Failed attempt for that bug:** `EXT-X-CONTENT-STEERING` without its optional `PATHWAY-ID`. video.js then checks the codecs before it excludes the other pathways, and it played on after the move.
But Shaka Player ignores such a tag, and stayed on a draining edge in 2 of 2 playbacks.
