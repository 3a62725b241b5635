# Steering sent HLS players to an edge with an invalid certificate

- **Found by** a model that tested the operator's tools independently.
- **How it showed.** After an edge was added on a host that `viewer.crt` lacks, a third of the HLS joins failed under a green dashboard.
- **Cause.** The load report omitted the certificate's state.
- **Fix.** The report has it, joins over TLS avoid the edge, and the overview names it. Treating the edge as draining was rejected: one expired certificate would then stop all UDP viewers too.
- **Cost.** One optional field in the load report.
- **Test.** `TestEdgeWithAnInvalidCertificateGetsOnlyUDPViewers`, `TestVerdictNamesNodesWithWrongSecrets`
