# The browser player's routing and replays

## Routing

`EdgeRoute` mixed requests and timers with twelve fields of state. `RouteState` now holds that state, and turns each reply into one decision.

| Fault | Change |
|---|---|
| One lost handshake fixed the probe's timeout at 2.4 s for the session. | The time for a connection is at most four times the latest response's. It never grows, because an edge's download limit also delays responses. |
| The probe asked for the replay playlist, which can wait for the origin. | It asks for the live playlist, which every edge and CDN answers from memory. A new probe URL would have needed the ticket check and `Spillway-Move` again. |
| The watchdog counted the gaps after an outage as a frozen engine. | The stream stays `late` while its newest segment is a gap. |
| A track that did not arrive was not reported. | The notice `track` follows after 4 s. |

## Replays

| Option | Outcome |
|---|---|
| Play each stream from its own URL | Not built. Finding the stream needs the channel's playlist or a steering node, so every seek would take another round trip. |
| **Keep the channel's playlist, and name a period only when it is missing there** | Only a replay before a change from fMP4 makes further requests. |

A second source loads the next stream's first files during the last two segments, and the real one takes them over. The decoder still restarts between streams.

A seek to an expired time landed on the oldest segment, which then expired too, or which the newer audio playlist already lacked. By its source, hls.js then seeks to the live point.
The engine now denies it that position in a replay, and moves to the oldest time that both playlists have. Eight of eight pages failed before, and none after.
