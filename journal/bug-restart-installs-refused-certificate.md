# `restart` installed a viewer certificate that `reload` had refused

- **Found by** a model that tested the operator's tools independently.
- **How it showed.** Every HLS join at the restarted node failed its handshake. The match-day guide's order of steps led there.
- **Cause.** The check before a stop omitted the certificate.
- **Fix.** A node with a valid certificate refuses to stop for an invalid one. The guide restarts last.
- **Cost.** None.
- **Test.** `TestStopRefusesAViewerCertificateForAnotherHost`
