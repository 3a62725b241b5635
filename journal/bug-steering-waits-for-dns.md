# Steering's start and reloads waited for DNS

**Found by** a model that tested the start of nodes independently.

**Symptom.** With a silent DNS server, a restarted node served nobody for 10 s per edge. With 60 named edges and 50 ms per lookup, every reload timed out.

**Cause.** Applying a configuration resolved each edge's name in turn.

**Fix.** The names are resolved in the background, 32 at a time. A report carries the addresses of its edge anyway.

**Cost.** A named edge gets no viewers until its lookup or its first report arrives.

**Test.** `TestConfigurationAppliesWithoutWaitingForDNS`.
