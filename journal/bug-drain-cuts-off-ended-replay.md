# A drain cut off the replay of an ended stream

**Found by** a model that tested the fix independently.

**Symptom.** At the deadline, ffmpeg and mpv got status 503 for every segment, although other edges had room.

**Cause.** Only a playlist request began [a redirect](bug-drain-stops-pinned-players.md), and no player reloads a playlist that has ended.

**Fix.** A segment request begins one too, except for 5 s after a search for an edge has timed out. Chromium's own player failed at the first redirected segment in 3 of 3 runs. Behind a plain web server it failed at status 301 and 307 to another host, and played on at a redirect within the host, so no server can move it. The deadline now spares its session, and the edge admits it again after a pause.

**Cost.** After its redirect, Chromium holds a slot on both edges for four target durations. A drained edge can have such viewers after its deadline, which `spillway drain` reports.

**Tests.** `TestLeavingEdgeRedirectsSegmentsExceptThoseOfChromium`, `TestDrainedEdgeServesTheSegmentsOfChromiumAfterTheDeadline`.
