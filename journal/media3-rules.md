# Playlists and planned stops for Media3

## Problem

The benchmark's built-in player follows the specification, and Media3 does not. Its parser and loaders, run on a desktop JVM against 9d3e4b67, showed two faults.

| Fault | Cause in Media3 |
|---|---|
| 1.11.2 and 1.12 rejected the plain join URL. | The parser drops a variant whose URL is already listed. The start pathway shared its high renditions' URLs with the primary's, and `HlsRedundantGroup` throws if pathways differ. |
| 9 of 9 players of 1.4.1 and 1.10.1 froze after SIGTERM to their edge. | They have no Content Steering, and fall back only after status 403, 404, 410, 416, 500 or 503. The edge answered 200 until its port closed. |

## The playlist

A query parameter makes those URLs distinct. `internal/testutil/media3test` restates the checks of Media3's parser that our tags can fail. A property test applies them to
random ladders, tracks and pathways, and the fixtures of steering, the edge and the gateway to what those serve.

## The planned stop

| Option | Verdict |
|---|---|
| Redirect, as for a pinned player | Not built. Media3 reloads the playlist's first URL, so it still depends on the edge. |
| Refuse from the start of the drain | Not built. hls.js would step down at each refusal, although its manifest moves it without one. A player without another edge would lose the whole drain. |
| Evict all sessions earlier | Not built. It shortens the drain for native and pinned viewers, who gain nothing. |
| **Refuse players that can fail over for the last 3 target durations** | Each of their playlists is reloaded in that time. |

Media3 excludes a refused variant for 60 s, so this covers a restart. By its source, it returns to an address that stays down, and then freezes.
