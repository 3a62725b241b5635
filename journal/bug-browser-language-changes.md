# The browser changed the commentary's language by itself

- **Found by:** A model that tested the browser player independently.
- **Symptom:** `es-MX` played Spanish over WebTransport and English over HLS. An encoder restart that renumbered the tracks changed Spanish to English.
- **Cause:** `findTrack` did not match primary languages, and a selection was kept by name.
- **Fix:** Tracks are matched as on an edge, and kept by language where that is unique. A change of tracks keeps the session and the transport. A first version also kept the placeholder `und`, which selects nothing on an edge.
- **Cost:** None measured.
- **Test:** `web/test/tracks.test.js`.
