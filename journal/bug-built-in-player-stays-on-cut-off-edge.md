# Built-in players stayed on an edge that was cut off

- **Found by** a model that wrote `scenarios/cut-off-large-region.yaml`.
- **Symptom.** While a region had no backbone, its players without Content Steering reloaded an unchanged playlist for all 18 s, although other regions had room. Seed 30031 had 47 violations and a stall ratio of 0.011.
- **Cause.** A leaving edge redirected only pinned players. It relied on a manifest for all others, and cannot see whether a player fetches one.
- **Fix.** It also redirects a built-in player that is still there one manifest cycle after it began to leave, if its stream is late.
- **Options.** Status 503 would stop the player if the reserve of its playlist is full. A redirect during a drain would hide the refusal that moves Media3 before the exit.
  After a wait of 1.8 s, 3 steered players were redirected just before their manifest moved them again, so the wait is 2.8 s.
- **Result.** Seeds 30031, 30034 and 30036 were clean, with stall ratios of 0.0003 to 0.0005 and a failover p99 of 5.4 s.
- **Cost.** Such a player still asks its first edge for each reload, which adds a round trip.
- **Test.** `TestLeavingEdgeWithALateStreamRedirectsBuiltInPlayersThatNoManifestHasMoved`.
