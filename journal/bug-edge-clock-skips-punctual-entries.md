# An edge whose clock was ahead listed punctual entries as gaps

- **Found by** the audit's checker, and traced by a model that tested the core independently.
- **Symptom.** With the edge's clock 600 s ahead of steering's, each new built-in or unknown player's first live playlist had gaps for four of its six entries. 0.6.0 does the same. `EXT-X-START` points behind them, so most players lose nothing.
- **Cause.** A built-in player that has waited for its edge's restart skips what it has missed. The edge recognized it by a ticket from before its own start, which compares two machines' wall clocks. So every join passed for one, for as long after each start as the clocks differed.
- **Fix.** A waiting player retries all the time, so the rule applies only in the edge's first 30 s. A player that returns later is treated as on an edge that has not restarted.
- **Cost.** If a restarted edge gets its feed only after those 30 s, a player that has waited so long resumes three target durations behind, beyond the lag limit.
- **Open.** The gaps remain for those 30 s. A live playlist's URL has no position from which the edge could tell the join's age, as it does for a replay, and adding one would change the ticket or the URL.
- **Test.** `TestNewBuiltInPlayerSkipsNothingOnAnEdgeWhoseClockIsAhead` fails without the fix, and has the first 30 s as an expected failure.
