# The gateway answered 403 although a new token was available

- **Found by:** A model that tested the fix independently, with `TestRandomOperationsKeepThePosition -seed 300 -viewers 20`, which failed in 6 of 6 runs.
- **Symptom:** After the token backend had failed for 9 s and recovered, the next playlist request got 403, "token has expired".
- **Cause:** The delay between requests for a token grew to 30 s, also while playback waited for one. The gateway reports an expired token after 7 s, in which the viewer had not asked again.
- **Fix:** A viewer without an edge requests a token within 1 s of each denial, and so about every 5 s.
- **Cost:** A failing token backend gets more requests from viewers that have stopped playing. Playing viewers back off as before.
- **Test:** `TestViewerThatWaitsForATokenRequestsOneAfterEachDenial`.
