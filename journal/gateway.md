# The loopback HLS gateway

## Problem

Phones and set-top boxes have players that read only HLS, and `gobind` could not export the `client` API. The gateway must turn a stream whose renditions the edge
chooses, and whose first delivery is one segment, into a playlist that an unmodified player starts at once and plays without a stall.

## Decisions

**One variant, and numbers of its own.** The edge's rate controller sees the link, and a player on loopback does not. A skip can cover thousands of segments, which
`EXT-X-GAP` cannot list, and ffmpeg requests gap entries. So the media sequence is the gateway's, a skip is a discontinuity with a tag, and file names keep the origin's numbers.

**Held reloads instead of listing ahead.** A player reloads about once per segment, and that interval would come out of its margin for a failover. Listing the next
segment before it arrives would avoid this, but its duration, discontinuity and initialization section are not known yet, and the last two change at every step of the
initial climb. So the gateway holds a reload once the player has requested every listed segment. It must not hold earlier: ffmpeg reloads before it reads what is
already listed. Listing ahead was not built.

**The player starts at the beginning of the first segment**, not at the viewer's offset within it. That adds 0 to 2 s of lag, and leaves a player that reloads only after
one target duration enough media to get there. A worry that players would wait for three segments was wrong for hls.js, Shaka Player and ffmpeg: all three start with one.

**Whole segments, not parts.** A stock player decodes a segment only when it has all of it, and a viewer that plays parts schedules later segments too late for that.

**ffmpeg gets MPEG-TS.** libavformat uses only the first initialization section and ignores discontinuities, so it cannot follow a change of rendition. Converting for
every player would give up byte-identical segments at the output, and a parameter would make the default wrong for ffmpeg. So the `User-Agent` decides.

**The player's request joins.** A gateway that joined at its start would hold an edge's slot while nobody watched, and would need a second API for seeks and tracks.
With the URL as the API, the mobile binding is six calls.

## Measurements

[The last section](#stock-players-before-version-050) has the figures. Three things were learnt while taking them.

- The first 4 s of a playback are at the lowest rendition, and the 6 s after a silent edge death at 120 ms and 8% loss are at 2.5 Mbit/s. A minute with both averages
  6.9 to 7.1 Mbit/s, without a stall. The rest of the time is at the top rendition, so the mean depends on the length of the run.
- Plain HLS starts on the join's own connection, and the gateway waits for a whole segment from the edge. So at 60 ms the ratio of their first frames is 0.52, not under a half.
  Steering could send the gateway a whole segment as it does a browser, but over UDP that needs an address proof.
- Four deployments on four cores gave 4.3 to 6.4 Mbit/s and stalls. Their pages loaded several times slower too, which points to a shortage of CPU time.

## The binding

Without an Android toolchain, the test runs `gobind` in a module outside the checkout, compiles its JNI sources for Linux against two stand-in files, and drives the Java
classes in OpenJDK. That covers the generated code, callbacks on Go's threads, a token's renewal, and the background state. It does not cover ExoPlayer, AVPlayer, or
how a phone's system treats sockets.

## Stock players before version 0.5.0

Measured on AMD EPYC guests with version 0.4.0, which is what "now" and "current" mean here, unless a commit is named.

The first frame, as the median and the worst, in ms. A stock player's clock starts when it gets the address, and the page's at the navigation of a repeat visit, with no open connection.

| Player | Joins | 60 ms, 5% | Ratio | 120 ms, 8% | Ratio |
|---|---|---|---|---|---|
| hls.js, plain HLS | 9, 7 | 775, 1,757 | | 1,324, 1,913 | |
| hls.js, gateway | 9, 7 | 400, 414 | 0.52 | 532, 586 | 0.40 |
| Shaka Player, plain HLS | 9, 7 | 4,529, 5,000 | | 8,551, 17,620 | |
| Shaka Player, gateway | 9, 7 | 367, 382 | 0.08 | 532, 569 | 0.06 |
| ffmpeg, plain HLS, which probes every variant | 3, 3 | over 20,000 | | over 20,000 | |
| ffmpeg, gateway | 3, 3 | 354, 420 | | 522, 606 | |

The first minute of playback, from one run each; these runs did not alternate. A stall is a freeze of over 250 ms, and the added lag is the picture's distance behind the gateway's playhead.

| Player | Link | Mbit/s | Stalls | Added lag | Player's share of a core |
|---|---|---|---|---|---|
| hls.js, gateway | 60 ms, 5% / 120 ms, 8% | 7.36 / 7.34 | 0 / 0 | 1.5 / 1.6 s | 22% |
| Shaka Player, gateway | The same | 7.37 / 7.35 | 0 / 0 | 1.4 / 1.5 s | 21% |
| ffmpeg, gateway | The same | 7.50 / 7.44 | 0 / 0 | 0.8 / 0.9 s | 7% |
| hls.js, plain HLS | The same | 4.74 / 1.98 | 0 / 0 | | 24 / 20% |
| Shaka Player, plain HLS | The same | 5.03 / 2.54 | 0 / 0 | | 24 / 19% |
| hls.js, gateway | 120 ms, 8%, and its edge stops at 30 s (`-fail-edge`) | 6.90 | 0 | 1.3 s | 17% |
| Shaka Player, gateway | The same | 6.90 | 0 | 1.2 s | 16% |
| ffmpeg, gateway | The same | 7.14 | 0 | 0.9 s | 5% |
