# A browser's replay froze at the gaps before another stream

**Found by** the fault campaign (`bystander`, seed 13003): a page joined again with the reason "the picture is frozen".

**Cause.** A publisher that has lost its spool leaves gaps and then a discontinuity, before which the player ends the playlist. hls.js never reaches the end of gaps that are longer than its buffer, so the element never ended.

**Fix.** The player starts the next source when only gaps remain, and reports them as a jump. In Chromium, the freeze fell from 3.6 s to 0.3 s.

**Test.** In web/test: "a replay passes the gaps before another stream as soon as it reaches them".
