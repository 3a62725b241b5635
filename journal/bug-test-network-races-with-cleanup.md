# The test network races with its cleanup

**Found by** the race detector in CI, in `TestRefusalStatusSuitsThePlayer`.

**Cause.** A health check's dial outlasted the test, and added to the `WaitGroup` of `feedtest.Network` while the cleanup waited for it. The product is not affected.

**Fix.** A closed network refuses the dial. Of 24 batches of 500 runs with `-race`, 23 failed before, and none after.

**Test.** `TestDialThatOutlastsItsTestFails`.
