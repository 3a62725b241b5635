# Where a stock player starts

## Problem

hls.js starts three segments before the end of a playlist that is up to one segment old, so its lag at each save is 6 s plus that age. In `matchday.yaml`, three
quarters of the HLS viewers missed `live_lag`. `EXT-X-START` can subtract the age, but the player keeps reloading at that age, so it loses as much of its margin.

## Options

`matchday.yaml --scale viewers=0.22 --seed 1` on 8 cores, 416 HLS viewers, one run each. The tag aims at a peak lag of 2.9 segments. If less than a
minimum of the first segment would be left, the start moves to the next boundary.

| Start | Missed `live_lag` | Stall ratio | Bitrate ratio | Most stalls |
|---|---|---|---|---|
| No tag | 309 | 0.00011 | 0.918 | |
| A quarter left (`viewers=0.25`, 474 viewers) | 7 | 0.00101 | 0.915 | At the second segment, for which hls.js steps up |
| **Half left** | 3 | 0.00027 | 0.926 | |
| Three quarters left | 0 | 0.00073 | 0.915 | Later, with only 2 s for each download |
| Half, and reloads held for up to 1 s until the next save | 4 | 0.00055 | 0.902 | |
| Three quarters, and held for up to 1 s | 1 | 0.00151 | 0.904 | Later |
| Three quarters, and held for up to 1.7 s | 3 | 0.00484 | 0.917 | |

**Wrong guess: holding a reload returns the margin.** It moves a player's reloads to the save, but the hold delays one segment, and afterwards those players all
download at once. That was eight lines in `servePlaylist`, and was not committed.

The differences between the better rows are within the noise: four seeds of the chosen row gave 0.00016 to 0.00069. About a quarter of those stalls were joins that steering had placed
on the paused edge, and that waited 2 s for their second manifest. Without that wait, two seeds gave 0.00038 and 0.00052.

The smaller buffer costs stalls at a silent edge. In the window `edge_death` the stall ratio was 0 without the tag, and 0 to 0.0018 with it.
The benchmark's player has no decoder. A real one starts about 0.2 s later, and is that much further behind.

# The phase of the reloads

## Problem

In `broadcast.yaml` the stall ratio at kickoff had risen from 0.0002 to 0.0006, mostly for built-in players. A log of each modelled request, beside the history, showed broadband
viewers that froze 6.2 to 6.4 s after their join, on downloads of under 1 s.

A player reloads when its pathway changes, and then once per target duration; hls.js and Media3 both count from the start of the request. A viewer that starts at a segment
boundary has 2 s for each download, if it reloads in the phase of its join. The handover from the start pathway used to come after a hold of 3 s and a TTL of 1 s, which
kept that phase by accident. The hold was then shortened for Shaka Player. A handover after 3.2 s made those viewers learn of each segment 1.2 to 1.5 s later.

## Options

`broadcast.yaml --seed 3` on 32 cores, one run each, all with [whole segments in the kernel](tcp-egress.md#a-process-that-hangs). The first row was invalid.

| Handover | Stall ratio: `kickoff` | First 10 s of playback, until 30 s | Whole run | Bitrate ratio |
|---|---|---|---|---|
| After 3.2 s | 0.00071 | 0.00077 | 0.0012 | 0.915 |
| **In the join's phase, after 2 s** | 0.00018 | 0.00008 | 0.0005 | 0.916 |
| The same after 4 s | 0.00036 | 0.00044 | 0.0008 | 0.917 |
| After about 4 s, nearer to the save on an edge with room | 0.00034 | 0.00029 | 0.0017 | 0.916 |
| Nearer to the save for a slow link, after about 2 and 4 s | 0.00026, 0.00023 | 0.00024, 0.00025 | 0.0028, 0.0028 | 0.914, 0.917 |

On a lossy link the second manifest request often came after the 2 s, so the first one is now held until then.

**Wrong guess: the earlier the phase, the better.** Viewers that download together wait for each other, and 15 instead of 3 were in a download when the edge was paused.

Holding each reload until the next save, once the viewer has requested the newest segment, also undoes the drift from changes of rendition. With 230 viewers on 8 cores
the stall ratio of mobile links was 0.0032 without it, 0.0032 for video alone, and 0.0025 with audio. It was not kept: Shaka Player would always have a request open at a silent edge.

## After a publisher's pause

A default player continues where it froze, and stays that much further behind. This was read, not built. hls.js seeks only when its frozen playhead has left the playlist, and then to three
target durations before the end, which is still beyond the limit. A `HOLD-BACK` below three target durations would move it, but breaks the specification. A shorter playlist ends Media3 with
`BehindLiveWindowException`. The guide's settings remain the only remedy.

# The start on a long path

The tag left 0.2 s for the start, whatever the path. At 80 ms and 3 to 6% loss it takes 0.6 to 1.3 s from the join's arrival, and the excess stays as lag.
The allowance now grows with the connection's round trip, up to half a segment. Beyond that, a late joiner would have under half of its first segment left.

| Allowance | Of 450 players, missed `live_lag` | Stall ratio |
|---|---|---|
| 0.2 s | 139 | 0.0029 |
| 8 round trips | 16 | 0.0034 |
| 11 | 13 | 0.0033 |
| 14 | 3 | 0.0029 |

Those four runs shared a busy machine, and were invalid. On idle cores with 200 players, 0.2 s had 29 and 30 violations at a stall ratio of 0.0015, and 13 round trips 0, 0, 1 and 1 at 0.0003 to 0.0011.
The rule is 20 round trips less the limit's grace period of 500 ms. That is the same on these links, and leaves paths of up to 35 ms as they were.

Both remaining players stalled at their second segment, for which hls.js steps up and opens a connection to the edge. The time at which that arrives does not depend on the start position.
