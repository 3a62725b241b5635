# GStreamer's playbin starts fMP4 late (open)

- **Found by** an earlier test, which left no script. The model that wrote this test reproduced it.
- **Symptom.** The first picture takes 8 to 11 s with the test's small renditions, also with multiplexed audio. The first report had 17 to 24 s. `playbin3` and MPEG-TS take under 2 s.
- **Cause.** Not traced. From a plain web server, it took 4.6 s in one run, and 6.7 to 7.7 s in earlier ones.
- **Test.** `playbin_starts_fmp4_late`, expected to fail.
