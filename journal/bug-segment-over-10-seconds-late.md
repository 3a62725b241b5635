# A segment that was over 10 s late found no gap

- **Found by** models that listed the manual's limits, and that tested pulls.
- **Symptom.** A rendition's or audio file that was 15 s late stayed a gap in the replay, although its playlist still listed it. A pull gave up on a failing segment for that reason.
- **Cause.** The aligner forgot a slot after 10 s, because a slot holds its entry's media.
- **Fix.** The last 32 slots with a gap stay, without their media. They only take late files, so alignment and deadlines are unchanged. A pull retries a segment while it is listed.
- **Two bugs that the tests showed.**
  - A track that stalled for over 10 s across a splice counted as having missed the mark. At its own splice it then began another period, and the segments of the healthy renditions were unplaced.
    With the kept slots, its program also filled the gaps of the advertisement. A track without a missing number is now judged by when its segment was due, not by when it arrived.
  - If an entry had gaps for two audio files, the first late one was submitted at once, and the origin fills a track only once. It now waits for one and a half of its durations.
- **Cost.** Up to 32 entries' headers in memory for each session. A pull makes one request for each skipped segment after each new one.
- **Open** (`late-segment-is-unplaced`). A file that arrives over 10 s after its last listing is not matched: a restarted encoder uses the same names and timestamps, and [has filled old gaps](bug-restarted-encrypted-encoder-fills-old-gap.md) with its own pictures.
- **Open** (`pull-loses-segment-after-long-failure`). A file cannot follow the end, because it would begin the stream again. Holding the end for a segment that may never come would keep every viewer waiting.
- **Tests.** `expired_slots_test.go`.
