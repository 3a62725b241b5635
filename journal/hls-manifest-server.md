# Who serves the steering manifest

## Problem

The [backup edge](hls-moves.md) served it. When a region went silent, or the backup died before the primary, the player had nobody left to move it.

## Options

| Server | Result |
|---|---|
| The backup | hls.js and video.js stop when the region is silent. |
| A steering node | Not built. It is in the same region, and would hold a connection for each of about 30,000 viewers. |
| One name with the addresses of many edges | Not built. It is the only one that survives any death, but needs DNS that the product does not control. |
| **An edge of another region** | hls.js and video.js do not freeze. The move to the backup needs a new connection. |

A viewer whose manifest's edge is down still has its backup and its own timeouts, and nothing faster until that edge returns.

## What it needed

- **Which side is cut off?** An edge that loses the backbone sees every primary of the other region as dead. It therefore believes a silence only while it still hears the origin.
- **The hold ends with a successful poll.** A fault just before the end of a timed hold cost the poll's timeout and then the TTL. Now the player is back before
  the next poll can time out, so it learns of a silence within 1.15 s at any phase.
- **A small region beside a large one** would get all its manifests. A region is the reserve of at most as many viewers as it has slots, and an edge takes over no more.

## Failures

- The benchmark gave each node only its own region's edges, and an unknown edge counts as working. The first run had a median failover of 10.4 s.
  A reserve that cannot poll the primary now passes the manifest back to the backup.
- Without the campaign's exemption for a region's death, 3 of 18 steered failovers took 8 to 11 s. A handover took the first edge with a known status,
  which is one of the primary's region, and nothing followed a viewer that moved to its manifest's region.
- With five times as many steered viewers, 7 more failed. They had joined while the other region was down or starting, presumably without a reserve. Every
  manifest now leaves its primary's region whenever it can. That left 1 of 62, a viewer whose region died before its second manifest. With the handover in
  the first manifest, the same seed had no violation in 52 steered failovers.
- hls.js copies a subtitle track's DOM element into a clone, and removes it when it leaves the base. A clone's base is now a pathway that the player is not using.
- A viewer whose primary was cut off from viewers before the handover waited 7.3 s. That edge answered the polls, and had no session to report. Its status now lists the sessions of recent
  joins, and a player that claims its pathway for one target duration without being listed is moved.
- Shaka Player stopped at a silent region. It fixes a request's list of URLs when it sends it, and tries two, for 10 s each. Its manifest now ranks the reserve second.
  For hls.js that order would send all viewers of a killed edge to another region, so it applies only to a player whose first request has no `_HLS_pathway`.

## The first manifest

Until a manifest has given them a `TTL`, hls.js and Media3 repeat a failed request after 300 s. The first one came from the reserve, so when that edge was down for 1 s of a surge,
35 to 57 of 300 players never polled again, and froze at a later fault.

| Option | Verdict |
|---|---|
| Probe the reserve before the redirect | Not built. It leaves a race, and misses a fault of the viewer's own path. |
| A `data:` URI | Not built. Media3 appends its query parameters to it, and the first request is how Shaka Player is recognized. |
| The join's node holds the request until the handover | Not built. The same fault then depends on that node for 2 s. |
| **The join's node answers at once** | It uses the connection that has just delivered the playlist. A player learns of a primary that was dead at its join 1 s later than before. |

## A region's death at 80% load

A reserve answered all held manifests with itself, from a status that did not yet show any of those moves. It refused the excess, whose primary and backup were dead too,
so up to 13 of 160 players ran out of pathways although 180 slots were free elsewhere.

An edge now counts the moves that it has ordered in the last 2 s, as it did for redirects, and leaves the rest to steering.

**Wrong guess: that is enough.** 2, 2 and 24 players still stopped in three runs. Steering also filled the reserve, and a player that meets a closed port reaches that edge by itself within milliseconds.
The edge of the last pathway therefore holds its first refusal for 2.5 s, in which the manifest names another. Spare clones in every manifest were not built: each has a URL with the ticket for every rendition, and video.js loses its audio on one.

Choosing reserves by free slots was not built. A reserve is fixed at the join, when regions that fill together are still empty: by calculation, the nearest region would
still be the reserve of 84% of the audience while it has room for 25%, and each edge would poll several regions.
