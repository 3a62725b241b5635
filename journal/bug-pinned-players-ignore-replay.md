# mpv, VLC and ffmpeg played a replay at the live point

**Found by** a model that tested the players independently.

**Symptom.** With `replay=60s`, they began within eight segments of the newest.

**Cause.** They ignore `EXT-X-START`, and only Chromium got a playlist that begins at the position.

**Fix.** All players without failover get one.

**Cost.** They cannot seek before their start, and ffmpeg's `-live_start_index` now counts within the first three entries. On the CDN they get a replay no faster than real time.

**Tests.** `TestReplayOfAPinnedPlayerBeginsAtOnePositionInAllStreams`.
