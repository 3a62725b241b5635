# A long entry misplaces players that join later with `dvr` or a replay (open)

- **Found by** a model that tested the clients independently.
- **Symptom.** ffmpeg with a fixed GOP loses its source for 20 s inside a GOP, and players join 23 s after that. Chromium's own player with `dvr` plays 6 s, freezes for 16 s and stays that far behind. video.js with `dvr` or `replay=6s` starts 48 s behind. Live joins, hls.js and Shaka Player are unaffected. 0.6.0 passes.
- **Cause.** [Such a segment stays whole](bug-dropout-inside-gop.md), as one entry of 22 s. These playlists list the history, so their `EXT-X-TARGETDURATION` is 22 until that entry has left them. The players derive their reload interval and their distance from the end from it.
- **Not fixed.** No fix was tried, and three were rejected on paper:

  | Option | Objection |
  |---|---|
  | State the usual target duration | HLS forbids a longer segment, and a player may refuse the playlist. |
  | Begin the playlist after the long entry | It withholds saved media from every viewer who rewinds. |
  | Split the segment again | It damages the saved pictures up to the next keyframe, for every viewer and every replay, which we judge to be worse. |

- **Test.** The script `earlier_dropout_freezes_players_with_dvr` is an expected failure.
