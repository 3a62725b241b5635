# Chromium's own player shifted the sound of a replay on a long path

- **Found by** a model that tested [the fixes of pinned replays](bug-pinned-replay-follows-ticket-age.md) independently.
- **Symptom.** Through a relay with a round trip of 600 ms, separate audio was 2 s ahead of the picture, and later 6 s.
- **Cause.** The player sends one request at a time, so at that round trip it is slower than real time. Both playlists followed one clock, which stops only at the last entry that either has listed.
  One reload could thus add more than the three files that the player takes, and it skipped the others in that track alone.
- **Wrong guess.** That DevTools' emulated latency would show it. At 600 ms, three players stayed in step.
- **Fix.** A replay's reload adds at most three files to its own track, as a live one does. Through the relay, 0 samples had the sound of another second instead of 31, in one run each. The picture still stalls, for 2.4 s in 30 s.
- **Limit.** The CDN's playlist has no session, and follows the clock.
- **Test.** `TestReplayOfChromiumAddsNoMoreFilesToEitherTrackThanItTakes`.
