# Overflow to a CDN

## Problem

A full deployment could only refuse, and a cache in front of it got no hit, because every URL holds a viewer's ticket.

## Decisions

| Question | Chosen | Not built |
|---|---|---|
| Whom does the CDN pull from? | Edges. They have the public listener, the replay history and an egress budget, and they merge misses. | Shields have no public port, and steering has no replay playlists. |
| Where is the signature? | In the path element that holds an edge's ticket. Relative URIs inherit it, and the browser player followed without a change. | A query, which Apple's players do not pass on to segments. |
| Which hash? | MD5 with the key last, which stock nginx can check. | HMAC needs a scripting module. |
| How does a player learn of the CDN? | A listed pathway. | A clone, which Shaka Player ignores. |

**Wrong guess: overflow whenever a placement may be refused.** That flag is set when one report interval's joins take a third of the slots. Of 150 viewers, 108
went to the CDN while the edge had 58 free slots. The rule is now the estimate of free slots, which still runs ahead of a surge.

In `TestExcessViewersOverflowToCDN`, nginx 1.22 had 6,131 hits and 124 misses for 216 viewers, which is 98%.
