# One subject could lower its network's start rate

- **Found by** a model that audited the security of the protocol.
- **How it showed.** Forty slow sessions of one subject cut the start rate of ten others to under a quarter.
- **Cause.** Each session was one sample of its network.
- **Fix.** Each subject is one. Sessions of a token without `sub` still count singly, because such a token stands for many viewers.
- **Cost.** One hash per segment and viewer.
- **Test.** `TestRepeatedSessionsOfOneSubjectLeaveTheNetworksStartRate`
