# Unanswered attach requests kept a saturated edge from recovering

[Fixed shares for unadmitted work](overload-shares.md) later made these tests pass.

- **Found by** a model that traced the simulations of `saturated-edge-recovers-slowly` and `edge-collapses-at-ten-times-capacity`.
- **Symptom.** 20 s after the fault, the edge's socket was still full. Its 400 to 500 shed viewers sent about 1,300 requests per second, of which it answered under a tenth.
- **Cause.** The wait after an unanswered ticket doubled, but each ticket started its copies at the shortest interval again.
- **Fix.** That interval doubles too, up to the 1 s at which the copies of one ticket end anyway. A viewer of silent edges sends half as many requests.
  From 22 to 40 s after a pause, the **simulated** 1,000 viewers got 72% of their segments instead of 59% (two seeds). From 10 to 40 s after tenfold demand, it was 64% instead of 53% (one seed).
- **Open.** Both bugs. The simulated steering refuses nobody, so the shed viewers' requests still take the time that would serve them.
- **Attempts**, each beside an uncapped form of the fix; none reached the 90% of either test.

| Change | Result |
|---|---|
| An overloaded edge ignores probes for 300 ms after a burst or an answer | No gain in the first 16 s |
| Probes of a failed edge back off | No gain in the first 16 s |
| Feedback may wait 1 s instead of 300 ms before the edge repeats an announcement | About 45% more segments in the first 10 s. Not kept: it delays the repair of real losses, and only the simulation's slow processor was seen to queue that long. |

- **Cost.** After an unanswered ticket, a lost Attach is repeated later.
- **Test.** `TestUnansweredAttachBacksOff`.
