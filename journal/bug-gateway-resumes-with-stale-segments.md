# The gateway offered old segments after its idle timeout

- **Found by:** A model that tested the clients independently.
- **Symptom:** After 70 s without a request, the first playlist listed unplayed segments 15 to 18, with the live point at 39.
- **Cause:** A reload was held only if the player had fetched every listed segment.
- **Fix:** After a suspension, a live playlist is held until the next segment. If segments were missed, the unfetched ones before them leave the playlist.
- **Cost:** The first reload after a short suspension can wait for one segment duration.
- **Test:** `TestFirstPlaylistAfterASuspensionStartsAtTheLivePoint`.
