# A drain cut off the replay of an ended stream

**Found by** a model that tested the fix independently.

**Symptom.** At the deadline, ffmpeg and mpv got status 503 for every segment, although other edges had room.

**Cause.** Only a playlist request began [a redirect](bug-drain-stops-pinned-players.md), and no player reloads a playlist that has ended.

**Fix.** A segment request begins one too, except for 5 s after a search for an edge has timed out. Chromium's own player failed at the first redirected segment in 3 of 3 runs. It now keeps its slot for the segments that it knows, and still stops at the deadline in an ended stream.

**Cost.** After its redirect, Chromium holds a slot on both edges for four target durations.

**Tests.** `TestLeavingEdgeRedirectsSegmentsExceptThoseOfChromium`. `drain_stops_chromium_in_ended_stream` is expected to fail.
