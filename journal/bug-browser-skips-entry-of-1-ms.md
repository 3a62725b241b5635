# The browser player reported a skip where it had skipped nothing

- **Found by** a model that tested late audio before a splice.
- **Symptom.** Over HLS, with one rendition, each entry of 1 ms that carried late audio raised a `skip`, although picture and sound were complete.
- **Cause.** That entry is a gap in each rendition. hls.js treats any gap as an error, and tries another rendition before it gives up.
- **Fix.** A gap of 1 ms raises no notice. The same holds for the end of an earlier stream.
- **Wrong guess.** That this error also made a replay pause for 0.3 s there, and continue in the lowest rendition. A replay [restarts its engine](bug-browser-replay-track-change.md) after any gap that precedes a discontinuity.
- **Cost.** None.
- **Test.** "a gap of 1 ms is no skip" in web/test/position.test.js.
