# `watch --replay-for` exited at an earlier stream's end

- **Found by:** A model that tested the clients independently.
- **Symptom:** It exited with 0 instead of returning to live.
- **Cause:** Any `End` stopped the command.
- **Fix:** With that flag, it continues if the channel has started again.
- **Cost:** None.
- **Test:** `TestReplayDurationContinuesAcrossTheEndOfAnEarlierStream`.
