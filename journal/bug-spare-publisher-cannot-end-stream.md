# A spare publisher could not end a stream with separate audio

- **Found by** a model that tested the operator's procedures independently.
- **Symptom.** The multivariant playlist and `EXT-X-ENDLIST` got status 200, but the stream never ended.
- **Cause.** The entry that ends the stream took its tracks from that playlist, which gives them no bitrate, so the spool refused it. The tests' sink replaced the bitrates.
- **Fix.** Those tracks get a bitrate and a container, as in any entry of gaps.
- **Test.** `TestOperatorEndsAStreamOnASparePublisher`, with the real spool.
