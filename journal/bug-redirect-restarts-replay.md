# A drain stopped a replay in its first 30 s

**Found by** a model that tested the fix independently.

**Symptom.** After [the redirect](bug-drain-stops-pinned-players.md), Chromium's own player failed, and ffmpeg froze for 20 s.

**Cause.** The new edge had seen no segment request, and so listed only the replay's first three entries.

**Fix.** The redirect has the parameter `started` if the player has requested a segment, or has moved before.

**Cost.** None known.

**Tests.** `TestRedirectedReplayContinuesAfterItsFirstEntries`.
