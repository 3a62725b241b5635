# A rolling upgrade failed new viewers of the CDN

**Found by** a model that tested the fix independently.

**Symptom.** During `spillway restart` from 69f8337, the playlists of new CDN joins had status 502 or 404 for 10 s, on a deployment with 3 edges.

**Cause.** Steering restarted before the edges, and issued [paths with a timeline](bug-cdn-serves-earlier-timeline.md), which the old edges do not know.

**Fix.** The steering nodes restart after the other nodes of all regions.

**Cost.** A small region waits for the largest before it restarts its steering nodes.

**Test.** `TestRestartTakesSteeringAfterTheEdgesOfAllRegions`.
