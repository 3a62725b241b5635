# The browser player lost the live point after a stream's end

- **Found by** a model that tested the clients independently.
- **Symptom.** In a replay that was opened during the break, 30 s of the second half made `behindLiveSeconds` 30 s too low. A reload then skipped 30 s, and a seek landed 30 s too early.
  A paused WebTransport picture counted the break as lag, so `seekBehindLive(30)` landed 23 s too late.
- **Cause.** hls.js does not reload a playlist that has ended, and nothing else did. The WebTransport source assumed that the encoder keeps its pace, also after the end.
- **Fix.** While its playlist has ended, the HLS source reads `Spillway-End` once per target duration. After the end, the WebTransport source counts the next stream's segments.
- **Measured.** In Chromium, the reload moved the picture by 2 s, and the seeks were off by 1.4 s and 0 s.
- **Cost.** One `HEAD` request per target duration from a page that plays or pauses an ended stream.
- **Test.** In web/test: "a replay of an ended stream counts from the live point of the next one", "after the end, the live point moves only with the next stream".
