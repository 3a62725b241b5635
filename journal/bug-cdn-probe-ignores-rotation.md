# A rotation of the authority turned the CDN off

- **Found by** a model that tested the operator's tools independently.
- **How it showed.** No join went to a working CDN whose certificate came from the deployment's new authority.
- **Cause.** `probeCDN` read the authorities once.
- **Fix.** It reads them after each reload.
- **Cost.** One TLS handshake per reload.
- **Test.** `TestProbeFollowsARotationOfTheAuthority`
