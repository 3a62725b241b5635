# A healthy edge took itself for slow after an outage of the origin

- **Found by** a model, once, with real processes. No log of that run was available, so the cause below is the one that a simulated network reproduced.
- **Symptom.** The edge sent its viewers away with the cause `slow`.
- **Cause.** A shield that has lost the origin holds a request without progress responses. The edge ignored such a transfer only if its own timeline was stale when the transfer's 900 ms ended.
  If one shield had confirmed the timeline by then, the transfers that still waited at two others counted as slow.
- **Fix.** A transfer does not count for 3.15 s after its shield has answered a health check that it has lost the origin. A lossy link cannot cause that answer.
- **Cost.** An edge whose link is really slow notices that up to 3.15 s later after an outage.
- **Test.** `TestReturnOfOriginDuringFetchesIsNotDetectedAsSlowFetches`. It failed in 5 of 5 runs without the fix, each time in 1 of its 102 timings.
