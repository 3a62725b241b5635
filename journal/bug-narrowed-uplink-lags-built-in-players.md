# Built-in players fall behind when an uplink narrows during a rewind

This bug is open, and no fix has been tried.

- **Found by** a model that wrote `scenarios/rewind-on-narrow-uplinks.yaml`.
- **Symptom.** Three built-in players missed `live_lag` with seed 30037. Seeds 30032 and 30035 were clean. No viewer waited over 5 s, and the stall ratio was 0.004 to 0.006.
- **Cause.** Two of them requested a top segment as the uplink fell to 30%. It took 2.7 s, and such a player keeps the stall as lag. The third had a top segment of 2.8 s after the fault's end, which was not traced.
- **Test.** `narrowed-uplink-lags-built-in-players` in `test/scenarios` is expected to fail.
