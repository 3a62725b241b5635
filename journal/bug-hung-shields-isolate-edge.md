# Hung shields made healthy edges send their viewers away

- **Found by** a benchmark (4 of 14 runs of `shield-failures.yaml`).
- **Symptom.** The heartbeat age reached 1.35 s in simulation, and viewers leave at 1.2 s.
- **Cause.** The search waited 100 ms for each shield, including the two whose streams had fallen silent.
- **Fix.** It waits only 10 ms for those. Asking them last raised the connections of an overloaded region from about 60 to 100 in `TestSlowRegionCausesFewNewConnections`. A first attempt required 500 ms of silence, but a timeline can be stale after 260 ms.
- **Cost.** None. The other region must still answer a check and open a stream within 320 ms.
- **Test.** `TestTimelineStaysCurrentWhileARegionsShieldsHang`.
