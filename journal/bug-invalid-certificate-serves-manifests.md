# An edge with an invalid certificate served steering manifests

- **Found by** a model that followed the operator's guides independently.
- **Symptom.** After a region was added, 10 of 10 HLS joins in the old one could not fetch their steering manifest.
- **Cause.** The guides omitted the renewal of `viewer.crt`. Placement avoided such edges, but neither steering's choice of a reserve nor an edge's choice of the next manifest server did.
- **Fix.** Both now do, unless their own region or edge has no valid certificate either. The guides have the step.
- **Cost.** One optional field in the status that edges exchange.
- **Tests.** `TestEdgeWithAnInvalidCertificateIsNoReserve`, `TestManifestAvoidsAPeerWithAnInvalidCertificate`.
