# A benchmark passed an edge that exceeded its capacity for 2 s

- **Found by** a model that reviewed the checks independently.
- **How it showed.** A history with 1.5 times the capacity for 2 s had no violation.
- **Cause.** The checker averaged over 4 s, and the promise is for any 2 s.
- **Fix.** It averages over 2 s.
- **Cost.** None.
- **Test.** `TestCapacity`
