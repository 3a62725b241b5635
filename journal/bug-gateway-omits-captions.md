# The gateway omitted closed captions and VIDEO-RANGE

- **Found by:** A model that tested the clients independently.
- **Symptom:** Its multivariant playlist lacked both, while steering's had them.
- **Cause:** The client's events did not carry the attributes of tracks and renditions.
- **Fix:** `Track.Attributes` and `Program.Attributes` carry them, and the gateway lists them. A first attempt also copied the encoder's group references, and hls.js then showed no subtitles.
- **Cost:** None.
- **Test:** `TestMultivariantPlaylistHasCaptionsAndVideoRange`.
