# Auditing encrypted channels, forwarding edges and the upgrade

## Problem

Version 0.5.0 added promises that no record of real clients covered, although the campaign passed through their code.

| Promise | Why the campaign missed it | Change |
|---|---|---|
| Edges forward segments to each other | A shield refers an edge after 4 MiB of copies. A region's three edges ask for at most 0.7 MB. | The long form's build overlay divides that constant by 64. A setting would exist only for this test, and full-size segments would need ten times the traffic. |
| Placement by the backend | No viewer used it. | A third of the steered HLS players do. |
| `recover --accept-loss` loses nothing if both disks are intact | No round gave up a replica. | One round cuts the power of all three, and recovers without one. |
| An upgrade keeps native viewers | Only HLS players ran through it, with one audio track. | 24 processes of the previous `spillway watch` play too, with two languages. |

Session expiry, overflow to a CDN and a recovery that does lose segments have tests with real clients, but not under the campaign's faults.

## Findings

Short runs of new seeds, of 3 to 100 faults, found these. Repeating only the publisher rounds found the most per minute.

| Violation | Cause | Fix |
|---|---|---|
| `egress`, up to 1.06 times the capacity | Copies for other edges bypassed the pacer. | They are charged, and may lead it by 25 ms, so that they do not queue behind viewers' bursts. |
| An encrypted channel's only rendition was its audio, for 10 s | With an empty spool, nothing said which opaque playlist had video. | Several such tracks wait for the multivariant playlist. |
| One encrypted rendition was a gap in every live entry for the rest of the run, and the next entry's picture in replay | A restarted publisher aligned opaque playlists by their numbers, which an earlier outage had shifted in ffmpeg. | Playlists that arrive together end together. |
| `live_lag` of up to 27 s, `silent_stall` and `progress` | ffmpeg's one long segment after an outage cannot be split if it is encrypted. | It becomes gaps. |
| `progress` of the gateway, by 38 to 282 ms | After a stall it withheld a segment for up to 3.45 s, to give its player a buffer. | It waits at most 2.5 s, which costs that player up to 0.95 s of buffer. |
| `live_lag` of the page over WebTransport, 10 s | Its distance to the playhead omitted skipped segments. | The picture jumps past a skip. |
| `progress` of a page whose region died 0.5 s after its join, by 151 ms | Its first segment had come with the join, so it had measured no connection and used the longest timeouts. | The join's duration stands in. |
| `progress` of a steered HLS player, by 2.4 s | Rebalancing moved it into the region of its manifest, 0.3 s before that region died. | The manifest moves in the same response. |
| hls.js gave up during the upgrade | Edges that had just started refused its audio playlist, which it never retries. | An edge waits for its first timeline. |
| The changelog had no restart steps | The feed's version had changed, so a rolling restart cannot work. | It has them. |

No check noticed the shifted rendition directly: its bytes were those of an upload, and its gaps were marked. It showed as ffmpeg's decoding hanging, and as a page's picture stepping back.

## A segment of double duration

One failed upload gives 4 s instead of 2 s, and so does a missed keyframe, whose media is intact.

| Option | Result |
|---|---|
| Carry it | Native viewers played up to 6.9 s behind, and the page up to 13 s, because the playlist's target duration rises. |
| Keep the viewer's lag limit at the usual duration | The viewer skipped a long segment that it should play. Pages over HLS would gain nothing. |
| Always save gaps | Not built: it discards intact media. |
| Save gaps if it is the publisher's first segment, or arrives late | Chosen. Of the four such segments in the records, two followed a restart and two were over 5 s late. |

## The long runs

No long run of 9fa2332 was clean. `docs/guarantees.md` has the seeds; these are the traces.

| Seed, time in s | Finding |
|---|---|
| 9401, 9406 | The shifted rendition returned, so aligning the first playlists was not enough. ffmpeg probably sent them in a burst, with different ends. Ingest now advances a rendition that keeps arriving with another, whole segments behind it. One that really is late by exactly that would be misaligned. Nine runs of 52 faults in publisher rounds had no decoding hang afterwards, but only two were clean. |
| 9402, 9404, 9405, 9408, 9410 | Eleven misses of `progress`, by 32 to 738 ms, all during an edge's CPU overload. |
| 9408 at 417 | A page's replay loaded nothing for 13 s at three gaps. Its watchdog then restarted it. |
| 9405 at 1439 | A seek into a segment that only the lowest rendition lacks goes to the next segment, because the page starts in that rendition. |
| 9403 at 92 | A save came early, and the page over HLS jumped 0.64 s after it. |
| 9404 at 799 | A steered player left the start pathway for an edge that was cut off from viewers only. That edge had no session that it could report as silent. |
| 9404 at 164 | A steered player joined as a publisher with a corrupt spool restarted, and had no audio in its language. Its playlist probably preceded the encoder's multivariant. |
| 9410 at 208 | `tracks` probably misjudges: the first sample after a delayed seek carries the time for which the previous picture played. The check is unchanged. |
| 9413 at 1721 | A 4 s encrypted segment after a publisher's restart was saved whole. So was an 8 s one after an empty spool, in a later short run. |

The page's unannounced steps in replay are not traced.

## Upgrades

From 4d16799, the last run had no violation. A single run with that release's npm player beside the others kept all six pages; the two on WebTransport continued over HLS.
From 088b3df, every saved and spooled segment was read back (2,168 readbacks). Its HLS tickets are refused, so its players join again.
