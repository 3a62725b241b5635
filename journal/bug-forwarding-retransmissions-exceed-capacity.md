# Forwarding over a path that reorders packets exceeded the capacity

- **Found by** the fault campaign, once its egress check had no allowance.
- **Symptom.** With two peers behind a varying delay, edges of 30 Mbit/s sent up to 1.06 and 1.11 times their capacity in 2 s (two runs).
- **Cause.** Forwarded bytes were charged when they were written. What the kernel sent again, or later, was counted only for viewers' connections.
- **Fix.** Connections to peers are reconciled with the kernel's counters in the same way. The same case then peaked at 0.986 and 0.997.
- **Cost.** One `getsockopt` per busy peer connection every 50 ms.
- **Test.** `TestKernelCountersCorrectTheChargesForAPeer`.
