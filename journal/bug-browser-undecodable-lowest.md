# The browser stopped over WebTransport if it could not decode the lowest rendition

- **Found by:** A model that tested the browser player independently.
- **Symptom:** With H.265 below H.264 the player ended with `unsupported`, although HLS played.
- **Cause:** After one decoder error the viewer asks for the codecs of the lowest rendition, and the second error was final.
- **Fix:** A missing decoder is final only over HLS. The player stays on HLS until the stream ends.
- **Cost:** Such a viewer has no error correction.
- **Test:** web/test/webtransport.test.js.
