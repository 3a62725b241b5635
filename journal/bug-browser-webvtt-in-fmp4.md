# The browser player never showed WebVTT in fMP4

- **Found by:** A model that tested the clients independently.
- **Symptom:** The track was listed and showing, without a cue.
- **Cause:** hls.js reads only plain WebVTT and TTML.
- **Fix:** The player converts such files before hls.js gets them. It cannot convert them under AES-128.
- **Cost:** None measured.
- **Test:** web/test/webvtt-mp4.test.js.
