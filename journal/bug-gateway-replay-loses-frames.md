# A replay behind the gateway lost frames

- **Found by** a model that tested the clients independently.
- **How it showed.** ffmpeg paused for 35 s with two responses of 6 MB open, and lost 17 to 24 frames without a mark. And a replay of a stream that was followed by one in another codec
  lacked its last 60 frames.
- **Causes.** The server's write timeout of 30 s cut a response that the paused player had stopped reading. And the gateway reads three segments ahead of a replay's player,
  but answered every playlist with status 410 as soon as it had read the change of format.
- **Fix.** A write has no timeout: only the holder of the secret gets a body, and the listener has 64 connections at most. A replay gets status 410 only once it has requested every listed file,
  and `EXT-X-ENDLIST` instead if its stream ends at the change.
- **The first fix lost the last segment** if no end preceded the change, as when the encoder restarts within its end delay: 20 frames in 9 of 9 replays. libavformat requests the next file while it reads
  the current one, reloads in between, and gives up at status 410. The script of the bug showed that only on a loaded machine, which delayed the end. Each playlist is now served once more after its last file's request.
- **Tests.** `TestResponseToAPausedPlayerHasNoTimeout`, `TestReplayGetsAllSegmentsBeforeAChangeOfFormat`.
