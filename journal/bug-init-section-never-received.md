# fMP4 needs an initialization section that the publisher has received (a limit)

- **Found by** a model that listed the manual's limits.
- **Symptom.** If the publisher is down when ffmpeg sends its only copy, no segment is carried until ffmpeg restarts.
- **Why it stays.** Only that section has the time scale and the decoder configuration, and a push gives the receiver no way to request it. An earlier encoder's section can decode wrongly. `-hls_fmp4_init_resend 1` avoids it.
- **Test.** `TestSegmentWithoutAnEntryIsKeptAndNamed`.
