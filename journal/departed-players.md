# Slots of HLS players that have left

## Problem

HTTP has no end of session, so a departed player kept its slot for four target durations. When 450 of 900 viewers on 1,200 slots rewound within 3 s, each HLS rewind was a new
join beside its own former session: 170 to 181 were refused. Survivors that were 90% full after two deaths refused the dead edges' viewers for the same reason.

## Options

| Option | Result |
|---|---|
| A shorter timeout | Not built. It would also end the records, the figures and the pending move of a player that is only cut off. |
| A join replaces the subject's earlier session | Not built. The two are mostly on different edges, a subject may have several, and it does nothing for viewers who just leave. |
| The slot ends before the session | Chosen. In one run each, 0 of 450 rewinds and no viewer of the dead edges were refused. |

A player vacates its slot 0.5 s after it has closed the connection of its latest response, or after two target durations without a request. A browser keeps idle connections, but closes that of a request which it aborts.
The session stays, and its next request takes a slot again if one is free. So the cap holds, and a wrong guess matters only on an edge that fills meanwhile, where the player gets a refusal.

A player that opens a connection for each request would lose its slot between any two. A close therefore counts only for a connection that was reused, and neither sign counts for a player that has returned once.

A close also counts only for a connection that one session has used. When 400 players shared one pool of connections, as behind a proxy, the pool's closes freed their slots:
up to 410 were admitted to an edge of 400, and a returning one could be refused. That rule alone left connections that one player had opened for a playlist and its segment, so a connection must also have lasted a target duration.

A vacant session at first still counted for its subject. A viewer who had changed channel five times was then the largest subject of a full edge, and yielded the one session that played.
A return also ignored the tenth that is kept for live viewers, and could not displace a subject with too many sessions. It now passes the same test as a join.
