# Pipelined health checks starved an edge's viewers

**Found by** a model that tested the edge's request path independently.

**How it showed.** Eight connections without a credential pipelined `GET /healthz`. After one pause of the edge for 0.3 s, 20 of 20 admitted viewers
got no answer for the 20 s of the flood. Before the [request loop](request-loop.md), such requests bypassed the gate, and starved the viewers without a pause too.

**Cause.** A request outside `/hls/` took the rank of the queue's head plus 1 ns. Once the head was such a request, its rank advanced by 1 ns
for each, so it never reached the viewers behind it. Reading the code showed a second way: behind a backlog, every new input gets an early turn to learn its
priority, and those turns had no bound.

**Fix.** A request overtakes only what has arrived over 200 ms after the head, as segments do. Each generation of such requests thus lets
200 ms of the queue pass. Every fifth turn goes to the ranked queue. The longest wait between two segments in the same case is now 2.0 s, their duration.
We rejected a fixed share for requests that overtake, because segments need about half of all turns.

**Cost.** Behind a backlog, a CDN's pull, a health check and a tunnel's upgrade wait until the oldest 200 ms of it have been served.

**Test.** `TestStreamOfUrgentOrIncompleteRequestsStarvesNobody` serves none of its 20 viewers without either rule.
