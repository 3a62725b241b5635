# A rendition in another codec ended WebTransport

- **Found by:** A model that tested the clients independently.
- **Symptom:** With H.264 and H.265 renditions, a browser without H.265 returned to HLS, and so lost error correction.
- **Cause:** An edge chooses renditions by their bitrate alone.
- **Fix:** The source checks each segment's codec, and joins again with a limit below that rendition. A segment without separate tracks names no codec, so after a decoder error the viewer joins again and asks for the lowest rendition's codecs.
- **Failed attempt:** The check alone, which a model that tested the fix independently showed to miss multiplexed renditions.
- **Cost:** One more join and decoder restart. Decodable renditions above that one are not used.
- **Test:** `web/test/tracks.test.js`.
