# Steering's clock decided when a native viewer could be rebalanced

- **Found by** a model that tested the core independently, on real processes. 0.6.0 has it too.
- **Symptom.** With steering's clock 600 s ahead, none of 16 native viewers left an overloaded edge in 45 s, and half of their segments had the low rendition beside an idle edge. With offsets in both directions, 46 of 72 moves came too early.
- **Cause.** The edge added the hold of 4 s, or of 33 s after a rebalancing move, to the ticket's time, and compared the sum with its own clock.
- **Fix.** The hold begins at the attach, on the edge's clock, as it already did for HLS.
- **Cost.** A viewer that fails over with an old ticket is now held for 4 s at its new edge, or for 33 s if that ticket was for a rebalancing move.
- **Test.** `TestMoveHoldDoesNotDependOnSteeringsClock` fails without the fix. On real processes, with both edges' clocks 600 s behind steering's, 0 viewers moved before the fix and 6 after it, as with equal clocks.
- **A wrong guess.** The finder's script, which advances steering's clock, still had no move after the fix. It shifts only the process's clock, and not the kernel's arrival times, so steering takes requests for 600 s old, and ignores them as stale. A machine's wrong clock shifts both.
