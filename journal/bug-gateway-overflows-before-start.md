# The gateway redirected a player before the channel had started

A model that tested the clients independently asked the gateway for a channel 1 s before its encoder started, with `overflow=`. The gateway redirected to the HLS URL, which answered 404, and ffmpeg exited.

- **Cause.** The client's `RetryAfter` did not tell a lack of room from an edge that has no segment of the channel.
- **Fix.** `RetryAfter.IsChannelUnknown` is set if any candidate gave that reason, and the gateway then holds the request.
- **Tests.** `TestPlayerWaitsForAChannelDespiteAnOverflowURL`, `TestRefusalOfAChannelWithoutSegmentsSaysSo` and `gateway_overflows_before_channel_starts`.
