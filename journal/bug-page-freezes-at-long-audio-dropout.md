# The browser player freezes if only the multiplexed audio stops for over 10 s (open)

- **Found by** a model that tested the players' fixes independently.
- **Symptom.** An MPEG-TS stream with segments of 2 s has no audio for 12.6 s, while its video continues. The live page froze three times for 3 to 11 s, skipped 15 s of pictures, and left its healthy edge up to nine times.
- **Cause.** Not traced. hls.js [does not fill a hole of 10 s or more](bug-page-freezes-after-dropout-inside-gop.md), and here no single segment shows it.
- **Not fixed.** No fix was tried.
- **Test.** The script `page_freezes_at_long_audio_dropout` is an expected failure.
