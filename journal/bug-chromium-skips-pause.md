# Chromium's own player skips a part of a replay after a pause (partly open)

**Found by** a model that tested an earlier fix independently.

**Symptom.** After pauses of 2, 12 and 36 s, the replay of a live stream skipped 6, 10 and 36 s.

**Cause.** There are two. The replay's playlist [followed the clock](bug-chromium-replay-jumps-to-live.md), also during a pause. And at each resumption in a playlist without an end,
the player discards its buffer, and takes only entries that it has not seen listed (`ResumeLivePlayback`).

**Fix of the first.** An edge's clock stops in the last entry that it has listed. The edge keeps that position beyond the session, and passes it on in a redirect. The same pauses then skipped 6, 2 and 6 s, with the sound in step.

**Cost.** An edge keeps the positions of 10,000 to 20,000 ended sessions.

**Open.** The player still loses its buffer. A server could list that media again under new numbers, but no request shows a short pause or its position.
On the CDN no node sees a viewer's reloads, so it still skips the whole pause. A playlist with an end would avoid both, but would end the replay at the live point of its join.

**Tests.** `TestReplayOfChromiumContinuesAfterItsLastListedEntryAfterAPause`. `chromium_skips_replay_during_pause` is expected to fail.
