# The ingest guide's command showed subtitles 1.4 s early

- **Found by** a model that tested the clients independently.
- **How it showed.** In hls.js, each cue came 1.4 s before its picture.
- **Cause.** ffmpeg starts MPEG-TS at 1.4 s and WebVTT at 0, and writes no `X-TIMESTAMP-MAP`.
- **Fix.** The guide adds `-muxdelay 0`.
- **Cost.** None.
- **Test.** None in the suite; the offset was measured in Chromium.
