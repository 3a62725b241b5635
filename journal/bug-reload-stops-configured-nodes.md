# A reload of `cluster` stopped nodes that were still configured

- **Found by** a model that tested the fix for a machine's last removed node independently. That fix had caused it.
- **How it showed.** A SIGHUP while the machine's address was absent for 2 s stopped all its nodes, and none started again. So did a SIGHUP after the region in `spillway cluster REGION` was renamed.
- **Cause.** A reload that found no node took that as proof of a removal.
- **Fix.** Such a reload is refused if a running node that it would stop is still configured at the same address.
- **Cost.** A machine's last node keeps running if only its DNS record moves to another machine, as in 0.5.0. The reload logs an error.
- **Test.** `TestClusterKeepsConfiguredNodesThatAReloadNoLongerFinds`
