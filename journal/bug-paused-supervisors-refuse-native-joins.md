# Native joins are refused while the supervisors of all edges are paused

- **Found by** a model that tested the operator's fixes independently.
- **Symptom.** In a region with service addresses and one or three edges, every edge's `spillway cluster` gets SIGSTOP. Native viewers that join 5 s later get only `retry_after`, while running ones continue. With a8242942 they play.
- **Cause,** from reading the code. [A silent supervisor fences its edge](bug-paused-supervisor-leaves-node-ready.md), which then reports `Draining`. Steering places no viewer there, although native viewers still reach it and no other edge is left.
- **Not fixed.** No fix was tried. Steering would have to use fenced edges as a last resort, for native viewers only. Undoing the fence would again hide a single paused supervisor from `status` and steering.
- **Test.** The script `paused_supervisors_refuse_native_joins` is an expected failure.
