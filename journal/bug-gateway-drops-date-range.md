# The gateway dropped a running date range from its live playlist

- **Found by:** A model that tested the clients independently, by reading the code.
- **Symptom:** An `EXT-X-DATERANGE` left the playlist while listed segments were still in its range, against section 6.2.1 of RFC 8216. No player was measured.
- **Cause:** The playlist has four segments, and ingest repeats the tag in every sixth.
- **Fix:** The gateway lists earlier date ranges by the same function as an edge.
- **Test:** `TestDateRangeStaysListedUntilItHasPassed`.
