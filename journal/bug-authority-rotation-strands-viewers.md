# A rotation of the authority stranded viewers on HTTPS

A model that tested the operator's commands rotated the authority, updated the viewer's `--ca-file` at each step, and restarted the nodes. A `watch` that ran where UDP is blocked never got another segment.

- **Cause.** It read the file once, and `promote` reissues `viewer.crt`. `gateway` shares that code.
- **Fix.** `Options.LoadTLSConfig` is called for each tunnel. If the file cannot be read at that moment, the first version applies.
- **Rejected.** `tls.Config.VerifyConnection` would need no option, but gets no server name for an IP address, and so could not check it.
- **Tests.** `TestTunnelUsesTheCurrentAuthorities` and `authority_rotation_strands_https_viewers`.
