# Stock players on radio links

## Problem

Each run of `broadcast.yaml` had 3 to 7 violations, all by HLS viewers on mobile links. We ran its channel with 150 such viewers and no others: about 450 joins, three times as many as that scenario has.
The model logged each request, and the edge BBR's state.

**Wrong guess: the violations follow a fall of the link's rate.** Of 13 players beyond the lag limit, 12 passed it within their first three segments.

| Cause | Example | Change |
|---|---|---|
| A loss delays the first segment's header, so the player measures a rate several times too high. | 2.2 MB as the second segment, in 5.1 s | The playlist lists what arrives before it is played. An unmeasured path counts as 2.5 Mbit/s. |
| BBR's estimate collapses on a connection that has carried only playlists and audio for ten round trips. | 66 to 400 kbit/s on links of over 3 Mbit/s; 97 kB took 2.1 s. | The edge selects Reno and then BBR, which restarts it. |
| A player that polls finds an entry up to 2 s after its save. | 0.2 s of buffer at each segment's end | A reload within 1.1 s of the next entry waits for it. |
| Audio and video shared one `EXT-X-START`, which counts from the playlist's end. | A save between the two moved the start by 2 s. | Each has its own. |
| A built-in player's audio connection loses its SYN, after the video playlist has fixed the position. | The first frame 1.3 to 1.8 s later | Such a player starts 0.65 segments inside the limit. |
| The model judged a substitute by its variant's bitrate, and abandoned it. | 114 of 125 kB had arrived. | It uses `Content-Length`, as `Fragment.bitrate` does in hls.js 1.7.5. |

## Results

Each row adds to the one before. These are single runs with seed 1, except in the last row. Some shared their cores with other work.

| Change | Violations | Stall ratio | Bitrate ratio |
|---|---|---|---|
| None | 13 | 0.0064 | 0.56 |
| Renditions by their deadlines | 11 | 0.0018 | 0.34 |
| Held reloads | 5 | 0.0014 | 0.34 |
| BBR's restart, separate start tags, a small second segment on steering, and the model's correction | 3 | 0.0004 | 0.35 |
| The earlier start of built-in players (seeds 1, 2, 3) | 1, 1, 0 | 0.0005, 0.0005, 0.0002 | 0.35 |

**The price is these viewers' bitrate.** Their sessions last 20 s, so the slower climb counts. Most of the cost is the reserve for a fall: Media3 abandons no download, so a radio link gets only
what the edge's slow radio links would deliver within the lag limit. With links of 3 to 20 Mbit/s, that is the rendition of 2.5 Mbit/s. Without the reserve, seed 1 had 2 violations, a stall ratio of 0.0010 and a bitrate ratio of 0.49.

[An earlier hold](hls-start-position.md) raised the stall ratio, because it delayed one segment at its full size. Now that segment gets a lower rendition, and only radio links are held.

## Rejected

- **Holding the video playlist until the audio connection exists.** A player that loads its playlists one after the other would wait for the timeout.
- **A gap in place of late audio.** The model would skip the segment, but a real player would play it without sound.

## What only the player can avoid

- A lost SYN and further losses before the first frame. One start of 1,374 took 2.2 s from its playlist, and the earliest safe position allows 1.8 s.
- The reconnection after an abandoned download, as in [slowed links](hls-slowed-links.md).
- Apple's players, and built-in players on fMP4, take no substitute. Their own choice stands.

## Later corrections

- **Moves from the start pathway.** Seeds 1 and 4 had 3 and 1 violations, most on the edge's cold connections. An edge now sends the first 12 kB twice on a long path. Those seeds then had 0 and 1, which is within the noise.
- **Failover.** A player that got substitutes is on a variant far above them. Its next edge therefore treats it as a join.
- **Scaled links.** At a fifth of the bitrates, a fixed 2.5 Mbit/s protects nobody, and hls.js starts above the lowest rendition. The assumed rate now follows a low ladder, and the first segment is the lowest.
