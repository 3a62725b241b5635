# A new viewer on a slow link stalls before its second segment

**Found by** a model that ran a simulation with more seeds. **It is open.**

**Symptom.** On links of 0.9 to 3 Mbit/s, 7 of 199 seeds exceed a stall ratio of 0.0005. In the three that were traced, two or three of 100 viewers stalled once, for 0.1 to 0.4 s.

**Cause.** A viewer of whole segments starts inside its first one to keep the lag limit. If that segment was old and the link is among the network's slowest, 0.6 s of it remain, and the second takes 0.9 s.

**Failed attempts.** `computeStartAge` chose a younger first segment. A viewer at a fixed speed never regains that buffer, and viewers behind one full link look like a slow network.

| Time allowed for two segments | Seeds over the limit | 20 viewers behind one full link |
|---|---|---|
| **As it is** | 7 | Mean stall ratio of 0.0006 over 24 seeds, with a queue of 1.5 s |
| 1.5 times | 0 | 0.0010, and with 4% loss a mean bitrate below the test's limit |
| 2 times | 0 | 0.0050 |

Both replace a single short stall with lasting harm, so neither was kept.

**Test.** `TestSlowLinksGetTheSecondSegmentInTimeWithEverySeed` is expected to fail.
