# At filler with separate audio, the browser player can freeze for 3 s

Open. Only the campaign's workload has shown the freeze on a live stream, which has no test. [A freeze in a replay](#a-switch-after-filler) has one.

- **Found by** a long fault campaign, seed 13001. [The audit](audit-release.md#a-seek-that-never-ends) has the symptom, and two fixes that failed.
- **Attempts at a test.** Pages played two audio tracks over HLS on loopback, while the only publisher was killed for 14 to 23 s. None stayed `seeking` with media buffered ahead.

| After the restart | Encoding | Outages | Pages |
|---|---|---|---|
| The backlog is saved at once. | That of the browser scripts | 4 | 4 |
| The replicas are paused repeatedly. | The same | 3 | 4 |
| The publisher is paused repeatedly, which caused up to five jumps in a second. | The same | 11 | 4 or 5 |
| The backlog is saved at once. | 10 frames per second, 16 kHz, no B-frames | 4 | 5 |
| The publisher is paused repeatedly. | The same | 4 | 5 |

- **Not tried.** The campaign's delayed paths and its second publisher.
- **A lead.** In two further runs of the last row, 8 of 10 pages replaced their engine twice after the outage, because "the audio track has stopped" and then "has resumed". The second change skipped about 1.4 s, with a notice. Whether the audio was really filler beside video is not traced.

## A switch after filler

A model that tested the pull's, gateway's and page's fixes independently found a freeze of the same length in a replay with separate audio. Six pages sought repeatedly to a time at which all three renditions had filler.
In 2 of 51 seeks of one run, the picture stopped at 9.9 s and resumed at about 13 s, with a `stall` notice but no `skip` or `jump`. Without filler, no freeze exceeded 1.3 s.
About 2 s earlier, the page had requested `1/5.m4s`, `2/6.m4s` and `2/7.m4s`, so it had switched into the highest rendition at the first segment after that rendition's filler.
The cause is not traced, no fix was tried, and whether the campaign's freeze has the same cause is unknown. `seek_near_filler_freezes_picture` shows it intermittently: one run on two cores did not.
