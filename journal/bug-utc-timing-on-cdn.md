# Media3 and GStreamer had no clock on the CDN

**Found by** a model that tested the stock players independently, [with GStreamer](bug-dash-lacks-rules-of-hls.md).

**Symptom.** The CDN's MPD had a relative `UTCTiming`, which neither resolves. They then use the device's clock.

**Cause.** Every URL on the CDN is signed for one viewer, and all viewers share the MPD.

| Option | Outcome |
|---|---|
| The scheme `direct` | Not built. A cached MPD would set right clocks back by its age. |
| An unsigned path | Not built. Every CDN's configuration would have to change. |
| **A signature for a directory that no channel can have** | An edge answers `time` in any directory, so nothing else changes. The signature lasts one to two hours, and is equal on all edges. |

**Cost.** Whoever has an MPD can read the clock for that long, as with the viewer's own URL.

**Test.** `TestPulledMPDHasAClockThatEveryPlayerResolves`. Media3 itself was not run.
