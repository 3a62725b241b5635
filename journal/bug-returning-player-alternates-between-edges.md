# A returning HLS player alternated between its edge and a full one

`manifest_keeps_player_on_dead_cdn` failed now and then. The first guess was load, because it had failed only on a busy machine. That was wrong: it then failed on an idle one.

Twelve copies, with the edge's pause of 3 s shifted in steps of 0.25 s, failed in five. video.js's requests showed why:

1. The paused edge's player moves to the full backup, which refuses it.
2. The next manifest sends it back. Its edge lists it as silent until its first request, which video.js sends about 2 s later.
3. The manifest after that comes within 1 s. It finds the silent entry, and moves the player to the last resort, the full backup again.

| Rule for the last resort | Failures in 12 | Longest freeze |
|---|---|---|
| Any working edge | 5 | 10.4 s |
| Not one that has just refused this viewer, while the primary works | 0 | 5.2 s |

A grace period after each move was not built. It would need a time in the manifest's URL, and would delay a second real failover.
