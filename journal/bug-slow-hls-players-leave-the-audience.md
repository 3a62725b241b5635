# HLS players behind a slow link left the audience instead of counting as frozen

- **Found by** a model that tested the fix independently.
- **How it showed.** With 10 players behind 300 kbit/s, `status` said "No viewer is connected", and showed no stall in 42 s.
- **Cause.** A segment counted as delivered once it was in the socket's send buffer, which takes 512 KiB. The player then made no request for seconds, and so seemed to have left.
- **Fix.** Acknowledgements that arrive over a segment duration after the last response keep the player present, and its newest segment out of the modelled buffer.
- **Cost.** None. A player that acknowledges nothing for 1.25 segment durations still looks like one that has left.
- **Test.** `TestPlayerFreezesWhileItsSegmentIsInTheSendBuffer`, `TestSlowFirstSegmentIsNoStall`
