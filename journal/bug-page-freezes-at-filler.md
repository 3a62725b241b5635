# At filler with separate audio, the browser player can freeze for 3 s

Open, and without a test: only the campaign's workload has shown it.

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
