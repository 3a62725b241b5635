# The page's link, keys, layout and messages

- **Found by:** A model that used the player page as a fan would.
- **Symptom:** A truncated link replaced the stored token, a reload left a replay, space repeated a clicked button, the rewind button moved, and a key server's failure read as a slow connection.
- **Cause:** Tokens were stored before steering had accepted them, focus by pointer counted as focus by keyboard, and labels changed the wrapping.
- **Fix:** Tokens are stored once accepted, and the history entry keeps the position. Shortcuts ignore pointer focus, the labels have fixed widths, and a missing key gives `unreachable`. The keys and the layout have no test of their own.
- **Cost:** Key requests time out after 5 s.
- **Test:** `web/test/link.test.js`.
