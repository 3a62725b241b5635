# Placed URLs get status 404 during an upgrade (open)

- **Found by** a model that read the HLS fixes independently.
- **Symptom.** With one of two edges of 0.5.0 upgraded behind nginx, 9 of 16 requests for placed playlists got status 404.
- **Cause.** The upgraded edge lists CDN paths that the other does not know.
- **Attempt.** With the old paths listed until steering is upgraded, none of 16 did. That change is not included, because its test was not finished.
- **Test.** None.
