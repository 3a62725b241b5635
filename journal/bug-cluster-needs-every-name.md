# One unresolvable name kept `spillway cluster` from starting any node

**Found by** a model that tested the start of nodes independently.

**Symptom.** A dead edge of another machine lost its DNS record, and this machine started none of its 12 nodes.

**Cause.** `ListLocalNodes` knew only local and remote nodes, and failed as a whole so as not to stop a running one.

**Fix.** A node can also be unresolved. It then keeps its state, and is looked up every 5 s. Treating it as remote at a start was rejected: a local node would stay down after a short failure of DNS.

**Cost.** A start waits up to 5 s for a silent DNS server.

**Test.** `TestUnresolvedNameDelaysOnlyItsOwnNode`.
