# Lowering and moving stock HLS players

## Problem

A stock player acts only on what its authors foresaw. On 088b3df, hls.js froze for 23 s when its edge's packets were dropped, both hls.js
and Shaka Player stopped for good when their two edges drained, and Shaka Player never started on an edge with room only for a lower fMP4
rendition. The behaviour below is from the source of hls.js 1.7.5 and Shaka Player 5.3.8, and from runs of both. Media3 was not run.

## A lower rendition

| Option | Result |
|---|---|
| 302 on the segment | MPEG-TS only, and Apple's authoring specification forbids it. |
| 429 on the segment | hls.js never returns to that rendition, Shaka Player does not start, and Media3 retries the same URL. |
| A pathway clone that maps high variants to a low playlist | hls.js only. |
| **The viewer's playlist lists the lower rendition's segments** | Used. Both players start and play with both containers, and need no adaptation. |

[An earlier entry](hls-on-a-shared-edge.md) rejected a playlist per viewer, as rendered per request and different between edges. Neither
matters. Playlists are cached by their vector of limits, of which an edge has few, and a player treats each edge's playlist as its own.
What does matter is that a listed URI never changes, so a session remembers the limit at which each variant first listed each entry.

## Who tells the player

The backup edge serves the steering manifest, as before. Three things are new.

- **The backup asks the primary about viewers, not only about readiness.** A readiness probe cannot see a broken path between viewer and
  primary. The primary can: its data is not acknowledged, or the next reload does not come. The same list carries evictions and rebalancing.
- **The manifest is a long poll.** With a TTL of 2 s a player learns of a move after up to 2 s, for one request in 2 s. Held for 3 s with a TTL
  of 1 s, it learns at once in three cases of four, for one request in 4 s.
- **The route is in the URL, and the ticket is valid on every edge.** Sealing a new ticket would need new variant URLs, which only
  `PER-VARIANT-URIS` can give. A viewer can now choose any edge, but admission is the edge's own decision anyway. The route has a tag under
  the ticket's secret, because a viewer could otherwise fill the backup's table of polled edges.

Sending the viewer back to steering with a redirect was not built. It costs a TLS handshake per move, at the moment when a whole region moves.

## Wrong guess: Shaka Player follows pathway clones

Its source does, by `HOST`. In the test it fell back on its default pathway and stopped. The released build's minifier renames the fields `ID`
and `HOST`, so no clone ever matches. A script player's playlist therefore lists a reserve in the nearest other region, the manifest ends
with the listed pathways in order of health, and it believes the pathway that the player reports. The longest freeze in a region's drain
went from permanent to none.

## The request that is open when an edge goes silent

With the manifest alone, `matchday.yaml` had an HLS stall ratio of 0.0039 (`--scale viewers=0.4`, 12 cores), against 0.0118 on 088b3df. Six
viewers caused most of it, with 5 to 13 s each. Each had requested a segment from the paused edge. A pathway change keeps the variant's index,
so hls.js does not abort that request, and it even stops the timer that would abandon a slow download.

It does abort when a playlist of another index loads, and an error on a playlist makes it load the next lower one. But it then avoids the
failed variant for good. So a failover passes through a temporary clone of the new edge's pathway, whose first playlist gets status 409, and the
next manifest leaves that clone and its error behind. The cost is one round trip and one rendition step for about 4 s, for every hls.js viewer
of a failed edge, because nobody knows which of them has an open request.
With a request held open at the fault, hls.js with default settings has its next segment after about 1 s, and the stall ratio of the same
scenario and seed was 0.00002.

Nothing comparable exists for Shaka Player: it waits for its `connectionTimeout` of 10 s. The manual's settings shorten that.

## Random loss is no failure of the edge

An edge handed a viewer on after 800 ms and two round trips without an acknowledgement, or a reload that was 1 s overdue. Four losses in a row suffice for that.
With 200 players at 3 to 6% loss, one or two left a healthy edge in each run of 30 s.

A longer timeout for all would delay every failover from an edge that is cut off from its viewers. But such a fault silences many viewers together, and random loss one at a time.
So only a lone silence on a path that has already lost over 1% gets 2 s more. Eight runs then had no move.
