# A browser's replay froze at the gaps before another stream

**Found by** the fault campaign (`bystander`, seed 13003): a page joined again with the reason "the picture is frozen". **It is open.**

**Cause.** A publisher that has lost its spool leaves gaps and then a discontinuity, before which the player ends the playlist. hls.js never reaches the end of gaps that are longer than its buffer, so the element never ended.

In seed 13007 (`progress`), the retry began in the last segment before four such gaps, and froze again. The picture had stood for 7 s when the viewer left.

**Failed attempt** (66c129a3). The player started the next source when only gaps remained. In Chromium, the freeze fell from 3.6 s to 0.3 s. But it looked only at the current rendition.
A model that tested it independently found that a replay restarted 12 to 14 times, and repeated media, if only the top rendition lacked the last two segments.

**Test.** In web/test: "expected failure replay-freezes-before-final-gaps".

**Superseded** by [a later change](browser-routing.md), which fixes what is called open above.
