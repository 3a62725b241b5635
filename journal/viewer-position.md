# A position is a sequence number

## Problem

Long campaigns found violations only in the code around the viewer. The gateway closed its stream in the background and opened another by date, and `SelectTracks` did the same. A date names another
segment after an encoder's clock steps back, and a seek that had not delivered yet had no date at all. The mobile binding subtracted skips from jumps, the playlist invented skips for what a new stream had left out,
and the client paused a replay by renewing a lead of 4 s.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| How does a suspended live viewer return? | As a new join, one round trip sooner. Something must then account for the numbers between, and a replaced timeline would go unnoticed. | Like a viewer after an outage: it names its next number, learns the live point, and skips. |
| Does the playhead run during a suspension? | Yes. But the application's player is paused, and would play its old buffer afterwards. | It stops, so the lag limit yields the seek over that buffer. A paused replay uses the same stopped clock. |
| Who converts a jump for a player that appends segments? | Each host, from the preceding skips. That misses gaps and waits. | The viewer, from its history: `SeekDuration`. |
| A change of tracks in live playback | At the next undelivered segment. It is heard up to 4 s later, and needs a second way to replace a session. | A new start. |
| A slow reader of a live stream | Suspend the viewer and rewind it. Its history cannot be rewound. | The queue still skips, but around the last `End`. |

## Faults found on the way

- A skip could pass the entry that ends a stream, after which the viewer waited for ever. Never skipping the newest entry broke playback on links below the lowest rendition, which need that skip.
  The status now says whether the newest entry is an end.
- An expired entry was scheduled at position 0, so the viewer was far past the lag limit and skipped a segment that did not exist yet.
- A jump before the first frame went to the first segment's start: 2.15 s where 0.7 s was needed.
- In two campaigns, one encrypted segment of 6 to 7 s followed an outage, with a target duration of its own. Viewers waited up to 13 s for a buffer of that scale, without a notice. The viewer now scales its delays only from the second such entry. Hiding the target at the edge instead broke the lag limit, because a skip assumes that duration.
- The second skip after an outage was taken for a slow link, and went to the newest segment. In one trace that froze the picture for 4.5 s after the attach.

## The margin

A viewer of parts at a fixed speed never waited while its picture ran, so an encoder that restarted 2 s later left it without a buffer for good. It now waits once its delay is under 0.75 segments.
A new one starts with at least 0.85, and a threshold that near would turn jitter of the due time into freezes. A viewer of whole segments keeps at least one segment, as before. We did not restore the
margin that the viewer itself had: at a fixed speed that takes a freeze, which no later failover needs. `TestMarginReturnsAfterAnEncoderRestart` kills the edge 45 s after restarts of 0.2 to 7 s, without a stall.

The gateway listed a segment on arrival, so a frozen stock player started it at once, whatever the viewer had decided. It now lists such a segment at its play time.

## Limits that had been loosened

| Test | First bound | Loosened to | Now |
|---|---|---|---|
| Delay of a viewer of whole segments | 3,400 ms | 3,370 | 3,400. The edge had subtracted the transfer time of a slow default link from the start age. |
| Stall ratio after joins at 0.9 to 3 Mbit/s | 0.0005 in each of 4 seeds | In the mean of 10 | In each of 10. The start age may fall to 1.0 segments, not 1.2, and uses the real sizes of the newest three. |
| Join over a satellite | 1,250 ms with 20 kB | 1,320 with 100 kB | Both |
| Skips after a 15 s outage | One, at one phase | Up to two | One at each of 30 phases, unless the skip's target expires before the link can carry it. Playback must also resume within 2.4 s. |

Over 40 seeds of the slow links, the mean stall ratio fell from 0.00032 to 0.000088 with the lower age, and to 0.000054 with the real sizes. Two of the 40 still exceed 0.0005.
In those the edge's estimate of the network's slow links was too high. Not subtracting the transfer time for known networks either raised the mobile links' ratio from 0.000007 to 0.000044.

The first form of the last test held only at its phase: a skip targets the segment at the target delay, which expires between 0 and 2 s later. Skipping one further always would lengthen most freezes.

## After a backlog

From 5 s after a publisher's outage of 15 s, the stall ratio was 0.018 and the bitrate ratio 0.75.

- A viewer that joined during the outage was given the last segment with a jump to its end. It played nothing, yet counted as started, and later skipped the rest of the outage. A player of parts now waits for a segment that can play.
  That moves the wait from the stall ratio to `start_ms`, whose p99 over such a run is 8.2 to 8.8 s. A player of whole segments still gets the segment, because ffmpeg behind the gateway gives up without a playlist, and so its skip still counts.
- A backlog arrives in several saves, each of which causes a skip. The second passed for a slow link, so the viewer went to the newest segment and waited 3.4 s for its buffer.
- The edge held the lowest rendition for two more segments, as it does after a slow transfer.

`peak-failures.yaml` with that outage at 76 s, three alternating seeds on 32 cores. No run stalled in the window or had a violation.

| Changes | Bitrate ratio |
|---|---|
| The first two | 0.930, 0.916, 0.905 |
| All three | 0.993, 0.994, 0.995 |

## The margin in real hosts

`go test ./test/hosts -run '^$' -bench Margin -benchtime 1x` runs real steering nodes and edges on loopback. Each figure is the least time from a segment's save until it plays, in seconds, among ten viewers, 45 s after the outage.

| Host | At the join | Backlog of 6 s | Restart after 3 or 6 s | Restart after 1 s |
|---|---|---|---|---|
| `client` | 3.4 | 3.9 | 3.4 | 2.4 |
| With `Parts` | 1.8 | 3.9 | 3.4 | 1.6 |
| With `Parts` and `AdjustSpeed` | 1.8 | 3.9 | 2.2, 3.5 | 3.2 |
| Gateway, mobile API | 3.4 | 4.5 | 2.5 | 2.4 |

At a fixed speed, margin costs a freeze. A restart after 1 s freezes nobody, so we add none. The gateway withholds a segment for at most 2.5 s, to keep `progress`, and the other 0.9 s would be a second freeze.
One campaign still missed it by 0.1 s, when that delay followed a wait of 3.7 s. Such a delay is now divided between two segments.
