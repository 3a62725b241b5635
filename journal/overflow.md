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

**Wrong guess: a signed URL keeps its holder from causing misses.** The cache key had `replay` and `max_bitrate`, for the multivariant playlist of a viewer that a backend had placed, so any new value pulled a
whole segment again. So did `00/7.m4s` and `0/7.x`, which edges read as `0/7.m4s`, and a new `Accept-Encoding` pulled a playlist. Steering now serves that multivariant playlist, which costs such a viewer one more connection.
The CDN passes on no query or header, and an edge answers it for one spelling only. Signing the query was not built: relative URIs would need a second signature.

In `TestExcessViewersOverflowToCDN`, nginx 1.22 had 10,772 hits and 131 misses for 417 viewers. The origin sent each of 46 segments once.

## The age of a cached playlist

nginx expires by whole seconds, so `max-age=1` kept a playlist for 1 to 2 s. Shaka Player, two segments behind, froze for up to 0.9 s in four runs on busy cores, and once for over 1 s in an earlier one.
With the current second in a playlist's cache key, the longest freeze of eight runs was 0.7 s, and the hit ratio fell from 98.8 to 99.1% to between 98.1 and 98.8%.

## Several CDNs

Each CDN is one listed pathway, in the order of weighted rendezvous hashing on the session ID. Steering and edges then agree without any state in a URL.
A pathway's ID comes from the CDN's name, and the unnamed one keeps the ID of 0.5, so its viewers stay through an upgrade and a change to `cdns`.

A viewer that begins on a CDN has no edge, and so no steering manifest. Serving one from steering was not built: the overflow would poll the nodes that had no room for it.
**Wrong guess: without a manifest, players mix the variants of two pathways.** In `TestSeveralCDNsFollowWeightsAndHealth`, hls.js and Shaka Player fetched every segment from the first, and video.js played from it too.
When that nginx was killed, all three took the second with no freeze, in one run. No built-in player was tried, so those get one CDN.
