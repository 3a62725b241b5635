# Commands reached the wrong unlisted edge, or omitted one

A model that tested the operator's tools independently found both.

**A crashed edge returned when another got its IP address.** Steering's probe and the commands checked no name, and the certificate of an unlisted edge is valid for all. The dead edge got viewers, and `spillway drain cloud-1` drained cloud-2.
Both now add the parameter `recipient`, and any other node answers with status 421.
Tests: `TestProbeFailsAtAnotherEdgeWithTheSameAddress` and `TestCommandDoesNotReachAnotherNodeAtTheAddressOfItsTarget`.

**`spillway reload` succeeded without an unreachable unlisted edge**, which then served without the new key. Discovery took every unreachable edge for one that had ended.
It now omits only one that has drained or was removed. The cost is that the commands fail for the 10 minutes in which steering remembers a crashed edge, unless their selectors exclude it.
Test: `TestUnreachableUnlistedEdgeIsAMemberUnlessItHasLeft`.
