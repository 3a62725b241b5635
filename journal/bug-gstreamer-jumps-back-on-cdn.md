# GStreamer jumped back in the replay of an ended stream on the CDN

- **Found by** a model that tested [the fix for paused replays](bug-cdn-replay-skips-after-pause.md) independently. That fix had caused it.
- **How it showed.** 30 s after the join, the picture went from second 123 to 40.
- **Cause.** The shared playlist begins earlier, and GStreamer apparently counts its position from the first entry.
- **Fix.** GStreamer keeps the window that advances with the clock.
- **Cost.** It can skip after a long pause on the CDN, as VLC and mpv did.
- **Test.** `TestReplayOfGStreamerOnTheCDNGainsNoEarlierEntries`
