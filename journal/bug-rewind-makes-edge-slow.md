# A mass rewind makes a healthy edge leave as slow

- **Found by** a model that tested [the limit of replays](bug-background-transfers-delay-live.md) independently.
- **Symptom.** All edges are 10 to 60 ms from their shields, and one gets 120 to 500 replays within 300 ms. It left as `slow` in 9 of 9 runs, and moved its live viewers.
- **Cause.** A queue of the lowest rendition counted as [a narrow feed](bug-replays-stay-on-narrow-feed.md). But short segments hold a slot for a round trip, whatever the link's rate.
- **Fix.** The queue counts only while the transfers themselves show a link with room for at most two.
- **Not changed.** The refusals of that burst still lower the replays for a while: 318 kbit/s in the first 20 s, against 428 without the limit (250 replays, 30 ms, one run each).
- **Test.** `TestQueueOfTheLowestRenditionIsSlowOnlyOnAFullLink`.
