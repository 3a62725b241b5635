# A restart with a lower limit stopped pinned players

A model that tested the operator's tools independently found this.

**Symptom.** After `max_viewers` was lowered below an edge's audience, 4 of 5 ffmpeg players got status 503 and exited, beside 2,000 free slots. `spillway reload` and `spillway restart` both succeeded.

**Cause.** A full edge redirected only the viewers of adopted addresses. The redirect of evicted players, which an edge at its CPU limit needs too, covers the reload. A new process knows no evicted session.

**Fix.** A full edge also redirects a pinned player whose ticket is older than a join.

**Test.** `TestRestartedEdgeRedirectsAPinnedPlayerBeyondItsNewLimit`.
