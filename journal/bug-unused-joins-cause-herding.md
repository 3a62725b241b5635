# Unused joins made a surge herd

- **Found by** a model that tested the fix independently.
- **Symptom.** While one token repeated joins for another channel, 300 viewers loaded the busiest of six edges to 2.4 times the mean, and to 4.3 times with three steering nodes.
- **Cause.** The unused joins shrank the real channel's share of joins, and so its ring. They also lowered `pending_scale`, so the load bound missed the surge until the next report.
- **Fix.** A join that is no first attempt counts 1/64 in the shares, and a ring holds at least `1 - pending_scale` of the edges. The second rule alone left a ratio of 1.9 just after the repeats ended.
- **Cost.** While tickets go unused, more edges fetch a cold channel.
- **Test.** `TestUnusedTicketsDoNotMakeASurgeHerd`.
