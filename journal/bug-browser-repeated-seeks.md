# Many quick seeks froze a replay

- **Found by:** A model that tested the browser player independently.
- **Symptom:** With one press of an arrow key per second, the picture froze and the page reported a slow connection.
- **Cause:** Each seek discards and refills the buffer, and an edge sends a session 1.25 times real time after a burst of 24 segments.
- **Fix:** From the fourth seek of a series, the player merges seeks while the old picture plays on. During a series it buffers one segment instead of three. The limit on the edge is unchanged.
- **Cost:** Such a seek starts up to 1.5 s later. An edge failure within 6 s of it can stall the picture.
- **Test:** web/test/position.test.js.
