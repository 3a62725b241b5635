# A rendition in another codec ended WebTransport

- **Found by:** A model that tested the clients independently.
- **Symptom:** With H.264 and H.265 renditions, a browser without H.265 returned to HLS, and so lost error correction.
- **Cause:** An edge chooses renditions by their bitrate alone.
- **Fix:** The source checks each segment's codec, and joins again with a limit below that rendition.
- **Cost:** One more join and decoder restart. Decodable renditions above that one are not used.
- **Test:** `web/test/tracks.test.js`.
