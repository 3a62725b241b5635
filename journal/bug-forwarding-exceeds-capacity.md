# An edge exceeded its capacity when a peer's pause ended

- **Found by** a model that checked a record of viewers' sessions independently.
- **Symptom.** The link carried up to 1.17 times the capacity in 2 s.
- **Cause.** Forwarded bytes were charged when they were written. Up to a whole segment then waited in the kernel, and left unpaced. Their headers were not charged.
- **Fix.** The edge writes the next burst only when the kernel has sent most of the last, as it does for viewers, and charges 4% for headers.
- **Cost.** One more system call per burst.
- **Test.** `TestPausedPeerLeavesLittleUnsentInTheKernel`.
