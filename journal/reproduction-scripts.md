# The reproduction scripts of earlier bugs, on 0.6.0

Independent testers, all models, wrote 234 scripts that reproduce bugs of earlier versions on real processes. They are not part of the repository. A model ran them unchanged, and classified each failure.

| Commit | Run | Pass | Assert earlier signalling | Load | Listed or new bugs |
|---|---|---|---|---|---|
| 293b9ee2 | 227 scripts, 5 at once, on busy cores | 220 | 6 | 1 | 0 |
| 5d443cf3 | The same, 14 at once on 10 cores | 221 | 6 | 0 | 0 |
| 5d443cf3 | The 7 scripts of crowds, one at a time | 7 | 0 | 0 | 0 |

So **228 of 234 pass** on 5d443cf3. The failure under load was `replay_offset_starts_at_wrong_position`, whose 1,200 saves missed a timeout of its set-up; it passed when repeated.

## The six that assert earlier signalling

A gap now has [filler](filler.md), and an encoder's restart is no discontinuity. Each script passed in a copy that reads the present signal, on 293b9ee2 or a660366d.

| Script | Expects | The copy |
|---|---|---|
| `ended_replay_playlist_keeps_filled_gap`, `lost_upload_at_splice_loses_later_segment`, `vlc_freezes_after_encoder_restart` | `EXT-X-GAP` for a missing segment | Also accepts `EXT-X-SPILLWAY-FILLER`. |
| `hls_replay_gets_empty_late_rendition`, `native_replay_told_of_gap_after_late_save` | A saved rendition of length 0 | Also accepts its mark `filler`. |
| `cues_of_previous_encoder_are_shown` | A discontinuity at the restart | Takes the restart from the first encoder's segment count. |

Filler could also let a script pass falsely, if it only counts gaps. 35 scripts that read gaps, including five of those six, therefore ran with filler counted as a gap. All passed on a660366d.
