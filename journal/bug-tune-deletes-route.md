# `spillway tune` deleted the default route

**Found by** a model that tested the operator's tools independently.

**Symptom.** With two default routes of one metric, the active one vanished, the other appeared twice, and the command reported success.

**Cause.** `NLM_F_REPLACE` selects a route by destination and metric, and ignores its device and gateway. `netlink.Route` also omits a
source prefix, a preference, an expiry and a next-hop object, so a replacement dropped those, or hit the route without the source prefix.

**Fix.** `tune` sends the kernel's own message back with one metric changed. It does so only for the route that the kernel will select: the only
one with its key, or in IPv4 the first. It leaves out routes with an expiry or a next-hop object.

**Rejected.** Skipping shared metrics alone would have left the other losses. Appending a copy and deleting the original changes the order, and so the active route.

**Cost.** The routes that are left out keep the default initial window.

**Test.** `TestTuningChangesOnlyTheInitialWindowOfRoutes`; 8 of its 12 cases fail on the old code.
