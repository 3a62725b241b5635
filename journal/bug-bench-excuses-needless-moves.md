# A benchmark passed moves from healthy edges

- **Found by** a model that reviewed the checks independently.
- **How it showed.** A viewer left a healthy edge 6 s after the death of another, without a violation.
- **Cause.** After 5 s, any unexplained move counted as rebalancing, and passed unless it did harm.
- **Fix.** A move with neither a cause nor a gain is a violation at any time, unless steering has asked for it.
- **Cost.** None.
- **Test.** `TestFailover`
