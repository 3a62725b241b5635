# The capacity alerts counted a drained edge

- **Found by** a model that tested the operator's tools independently.
- **How it showed.** Neither fired at 1.5 times the remaining capacity.
- **Cause.** They added up every edge that Prometheus reached.
- **Fix.** They omit edges that are not ready.
- **Cost.** None.
- **Test.** "a drained edge adds no capacity" in `alerts_test.yaml`
