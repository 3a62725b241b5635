# A ticket rotation took away failover without steering

- **Found by** a model that tested the operator's tools independently.
- **How it showed.** After the documented rotation, steering and one edge failed, and 5 of 18 viewers found no edge beside two idle ones.
- **Cause.** A playing viewer kept the ticket of its join, whose key had been retired.
- **Fix.** The edge seals the ticket under a promoted key and sends it in a new message. It limits the lifetime, because the old key may have leaked. Asking steering every minute was rejected: 6 million viewers would send 100,000 requests a second.
- **Cost.** A new message type, which older clients ignore, so they keep the bug. Each session stores its ticket. A ticket that was forged with a leaked key and is in use at `promote` lasts up to 10 more hours.
- **Test.** `TestFailoverWithoutSteeringSurvivesARotationButNotARevocation`
