# An idle edge refused the CDN's replay pulls

- **Found by** a model that tested the fix independently.
- **Symptom.** 16 replays of 2 Mbit/s on the CDN got errors for a quarter of their segments from an empty edge of 60 Mbit/s.
- **Cause.** [The budget for pulls](bug-transfers-without-a-share.md) gave replay 40% of the unreserved rate, even if nobody used the rest.
- **Fix.** Replay also gets what viewers and live pulls do not demand.
- **Cost.** None measured.
- **Test.** `TestReplayPullsTakeOnlyWhatViewersDoNotDemand`.
