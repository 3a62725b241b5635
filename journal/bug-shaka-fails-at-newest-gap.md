# Shaka Player reports a critical error after a publisher's restart (open)

- **Found by** the campaign's upgrade from 0.5.0, in three runs of three.
- **How it showed.** Shaka Player raised error 1011 as critical, and froze for up to 7 s. It then played on. 0.5.0 has this too.
- **Cause.** ffmpeg discards a keyframe while the publisher is down, so an entry becomes a gap. By its source, Shaka Player passes a gap without an error only if the playlist already has a segment after it.
- **Fix.** None was tried. An edge could list a gap only together with the next segment.
- **Test.** `shaka_fails_at_gap_after_publisher_restart`
