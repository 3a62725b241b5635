# An encoder's restart freezes VLC, GStreamer and ffmpeg (open)

**Found by** the player matrix, and a model that tested for regressions independently.

**Symptom.** In MPEG-TS with separate audio, VLC 3 freezes for as long as the first encoder had run. In fMP4, VLC and GStreamer freeze. ffmpeg stops in both.

**Cause.** The new timestamps begin at 0. VLC's log shows that both streams drain at the discontinuity, but that its clock is not reset, so it waits until the new timestamps reach the old ones.
By the source of VLC 3.0, `PlaylistManager::dequeue` returns one status for all streams, so we infer that it misses the discontinuity unless both end in the same step.
[VLC's freeze in fMP4](bug-vlc-loses-init-section.md) had another cause, and is fixed. That fix does not help GStreamer (0 of 4 runs).

**Attempts.** Each cell counts the runs in which VLC played on.

| Change | MPEG-TS | fMP4 |
|---|---|---|
| None, with the restart at six different times | 2 of 8 | 0 of 2 |
| No `EXT-X-PROGRAM-DATE-TIME` | 0 of 1 | 0 of 1 |
| No `EXT-X-DISCONTINUITY` | 0 of 1 | 0 of 1 |
| Without the last audio file, of 21 ms | 0 of 2 | |
| A second discontinuity one segment later | 2 of 6 | |
| The encoder continues its timestamps (`-output_ts_offset`) | 1 of 1 | 0 of 1 |

Only other timestamps helped. An edge cannot change them, because every segment must equal the origin's copy.

**Tests.** `vlc_freezes_after_encoder_restart` and `encoder-restart-stops-fmp4-player` are expected to fail.
