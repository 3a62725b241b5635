# Open bugs that follow from a stock player's own behaviour

**Found by** models that read or ran the players. Another reproduced each in a test that is expected to fail. None is fixed.

| Test | Cause | Obstacle |
|---|---|---|
| `chromium_fails_to_start_on_cdn_in_encoder_outage` | At its start the player needs a reload with a new entry. | A CDN shares its playlist, and cannot hold one viewer's reload. |
| `video_js_resumes_early_before_discontinuity` | Its audio waits at the discontinuity during the pause, and then reads a shifted index in an outdated playlist. | Only a playlist that never slides avoids it. With `--plain-server` it resumed 36 s early, and on Spillway 32 s. |
| `hls_js_stays_behind_after_publisher_pause` | By default it jumps only once its playhead has left the playlist. | A live playlist must last three target durations, so a lag of up to one more segment causes no jump. |
| `video_js_replay_freezes_at_gap` | It takes the empty body of a gap for an error. [On an edge that is fixed](bug-video-js-freezes-at-gap.md). | All players share the CDN's answer, and null packets stop GStreamer. |
| `shaka_freezes_if_edges_share_a_host` | By its source, it bans a failed URL's host name without the port, and returns to its first pathway if all are banned. | Only a host name per edge avoids that. With one, the same playback passed. |
| `shaka_loses_subtitles_after_encoder_outage` | Unknown. It omitted the request for a listed file, and showed no cues of others that it had fetched. | The playlist and the files were complete, and hls.js showed all cues. No fix was tried. |
| `mpv_freezes_at_fmp4_takeover` | libavformat's HLS demuxer returns the packet with the lowest timestamp among its playlists, whatever their discontinuities. After a step back, it reads only the track that has stepped first until that catches up. Multiplexed audio and locked encoders pass. | Only other timestamps help. A standby's publisher would have to ask the origin for the channel's clock and rewrite every segment, although a backup's bytes are promised to be the encoder's. Not built. With `--plain-server`, the same discontinuity froze it for 19.9 s, and one with continuous timestamps for 0.2 s. No playlist helps: whichever track steps first starves the other's last packet. |
| `built-in-player-waits-for-silent-edge` | The model of Media3 aborts no download at a change of pathway. | Only the silent edge could end that response. |

The last one explains the violations of `broadcast.yaml` with `--scale viewers=0.12`: in a run that logged every request, the two viewers with violations
matched the only two segment responses that the edge's pause had interrupted. In another run on saturated cores, a viewer on a lossy link also waited 6.5 s for its first
segment from an edge. That did not recur, and its cause is unknown.

**Wrong guess:** that video.js never selects the HEVC variant. Without a style sheet its element had the size of the lowest rendition, so it did not climb.

**Failed attempt for that bug:** `EXT-X-CONTENT-STEERING` without its optional `PATHWAY-ID`. video.js then checks the codecs before it excludes the other pathways, and it played on after the move.
But Shaka Player ignores such a tag, and stayed on a draining edge in 2 of 2 playbacks.

Null packets in every gap that the CDN pulls let video.js pass (`video_js_replay_freezes_at_gap`), but stopped GStreamer in both containers, so that attempt failed.
