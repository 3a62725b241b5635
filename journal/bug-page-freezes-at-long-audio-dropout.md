# The browser player freezes if only the multiplexed audio stops for over 10 s (open)

- **Found by** a model that tested the players' fixes independently.
- **Symptom.** An MPEG-TS stream with segments of 2 s has no audio for 12.6 s, while its video continues. The live page froze three times for 3 to 11 s, skipped 15 s of pictures, and left its healthy edge up to nine times.
- **Cause.** Not traced. hls.js [does not fill a hole of 10 s or more](bug-page-freezes-after-dropout-inside-gop.md), and here no single segment shows it.
- **Not fixed.** No fix was tried.
- **Test.** The script `page_freezes_at_long_audio_dropout` is an expected failure.

Another model found two cases beside [the fix for a dropout inside a GOP](bug-page-freezes-after-dropout-inside-gop.md), which have no test of their own:

| Dropout | Before that fix | Now |
|---|---|---|
| 10.6 s of audio, across two segments of 8 s | All pictures, with the sound 11 s early from then on | The sound is early for 4 s, and the page then skips 10.7 s with a notice. |
| 10.0 s of both, where the audio ends under 10 s before the segment's video | A freeze of 4 s and a failover, and a replay with early sound | The same freeze, and the replay skips 5 s. |

hls.js measures the hole up to the next audio frame, and `#realignAudio` only up to the end of the video. Its first threshold of 5 s covered the second case, but skipped pictures at shorter holes.

## A replay that never starts

Without any dropout, the replay of that script with segments of 8 s shows no picture if x264 has 12 threads. Each segment's audio then begins 1.28 s after its video, against 0.55 s with 6 threads. The live page, which has started at the stream's first segment, plays. That is not traced.
