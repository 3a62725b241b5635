# Tests could skip in CI

- **Found by** a model that reviewed the checks independently.
- **How it showed.** Eight test files skipped without IPv6, BBR, root or a large socket buffer, also with `CI=true`.
- **Cause.** They called `t.Skip` directly.
- **Fix.** They call `testutil.SkipOutsideCI`.
- **Cost.** CI needs those prerequisites.
- **Test.** The tests themselves, such as `TestIPv4ServerIsReachedThroughNAT64`.
