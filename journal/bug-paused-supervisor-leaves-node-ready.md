# The nodes of a paused supervisor stayed ready without their addresses

- **Found by** a model that tested the operator's tools independently.
- **Symptom.** 22 s after SIGSTOP of one `spillway cluster`, `status` exited with 0 and called its edge and steering node ready. The edge's native viewers left only after 7.6 to 8.7 s, and steering still placed joins there.
- **Cause.** A node kept its supervisor's last address status for ever, although the kernel's lease expires.
- **Fix.** A supervisor already sends a traffic notice every second. A node that has sent 30 heartbeats since the last notice counts as fenced until the next one. In the same run, the viewers moved after 2.4 s without a stall, and `status` named the cause.
- **Neighbouring cases.** Heartbeats are counted, not time, so a pause of the whole machine shows no silence. Nothing counts while the node itself is busy with a notice. The supervisor of 293b9ee2 sends no traffic notices, so the count starts with the first one that states traffic.
- **Rejected on paper.** The lease's expiry in each notice: exact, but it wakes every node at each renewal, and a late notice would fence an edge that holds its address.
- **Bound.** The status is wrong for up to about 2 s after the lease has expired.
- **Cost.** While the supervisors of all edges are paused, [native joins are refused](bug-paused-supervisors-refuse-native-joins.md).
- **Test.** `TestNodeIsFencedWhileItsSupervisorIsSilent`.
