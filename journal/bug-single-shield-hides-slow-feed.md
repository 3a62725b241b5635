# With one shield, viewers stay on an edge whose feed is narrow

- **Found by** a model that followed other testers' leads.
- **Symptom.** The only shield's path to one edge narrows to 600 kbit/s. 23 live viewers wait up to 14.3 s, and none moves.
- **Cause.** An edge asked steering for a comparison only after slow transfers from two upstreams.
- **Fix.** With a single upstream, one suffices. If the shield is at fault, the other edges are slow too, and steering lets nobody leave. The script's viewers now move, and wait at most 3.3 s.
- **Tests.** `TestSlowLinkToTheOnlyShieldIsDetected` and the script `single_shield_keeps_viewers_on_starved_edge.py`.
