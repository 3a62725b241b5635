# Polling dead and unlisted edges

**Problem.** An edge polls the edges whose viewers' steering manifests it serves. When a region of 180 went silent, each of three survivors used 0.45 to 0.70 cores, and accepted 116 to 168 connections a second.
Up to 129 of 600 HLS players waited over 5 s. Each overdue poll asked three witnesses, on connections of its own, and the first answer cancelled and so closed the others.
An edge also asked every steering node of the fleet, every 5 s, about each polled edge that its file did not list, and still could not poll it.

## Options

| Option | Verdict |
|---|---|
| Exponential backoff for each edge | Not built. Still linear in the dead edges, and no help in the first second, when the viewers move. |
| One request to a witness for many edges | Not built. Exact, but older witnesses lack it, and the witness still dials them all. |
| Take failures from steering | Not built. It learns of them seconds later, and dies with its region. |
| **One poll rate for all failed edges, and shared witnesses** | Chosen. |

Only four of a region's polls that become overdue together ask witnesses. If a witness reaches any of those edges, the others ask too, so a broken path moves nobody. A fifth edge is misjudged only if
its path fails in the same 100 ms as four others die. Requests to witnesses are no longer cancelled.

With 180 failed edges, each is polled every 36 s, so its failure can be outdated. One that is over 4 s old is polled again before it moves a viewer or rules out steering's choice. One or two failed edges are polled as before.

An edge now asks its own steering nodes for an unlisted edge. They know it from a summary, or ask the regions that poll theirs, since only those can have put both edges in one ticket.
They also list the edges that take over manifests, from the three nearest regions instead of the whole fleet.

## Result

The same fault, with one core for each survivor, in one run of all changes together: 0.10 cores before, and 0.10, 0.08 and 0.09 in each 10 s after. A survivor accepted 28 connections a second in the first
10 s, and none later. No hls.js player waited over 2.1 s; 2 of 300 built-in players waited over 5 s.

The polls of working edges remain: 2.5 a second for each edge of the regions whose reserve this one is. That grows with a region, not with the fleet.
