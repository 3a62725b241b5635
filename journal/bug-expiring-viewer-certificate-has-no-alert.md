# No alert warned of an expiring `viewer.crt`

- **Found by** a model that tested the operator's tools independently.
- **How it showed.** With a viewer certificate that expired in 2 days, no alert was active.
- **Cause.** Nodes exported only the expiry of their role certificate.
- **Fix.** Edges and steering nodes also export that of `viewer.crt`, and `SpillwayCertificateExpires` covers it.
- **Cost.** One more series per edge and steering node.
- **Test.** `TestMetricsHaveTheExpiryOfTheViewerCertificate`, and a case in `alerts_test.yaml`
