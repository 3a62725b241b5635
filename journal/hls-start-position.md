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
