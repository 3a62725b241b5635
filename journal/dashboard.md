# The dashboard

## Problem

The page must show 2,400 edges every 2 s without loading the nodes that carry the surge, and must still be readable.

## Source of the data

| Option | Requests per poll | Result |
|---|---|---|
| Scrape every node | 2,643 | Rejected without building: 2,400 more TLS connections, and the bound is known only to steering. |
| One steering node per region, plus shields and origin | 163 | Rejected: refusals are counted per node, and a dead steering node would go unseen. |
| Every steering node, shield and origin replica (chosen) | 243 | 70 to 84 ms of one core per poll, and a 405 kB snapshot. |

The cost is from `go test ./internal/operations/dashboard -run '^$' -bench Poll` (three runs, AMD EPYC, simulated statuses, no network), and equals
4% of a core. Each region's edges are decoded three times; removing that is not worth a second endpoint.
Load reports gained two fields for this: the egress rate and a histogram of join times.

Polls and load reports both have a 2 s period and no common phase. A difference between two polls would count some reports twice and
others never, so join rates come from each edge's own two reports and its own clock.

## Drawing

One element per edge would be thousands of DOM updates per poll. Each region is one canvas, and the browser test holds the whole page under 600
elements with 2,400 edges. A heat map was considered, but a color cannot show a load against two different limits. Bars scaled to each edge's
capacity put the bound and the cap on straight lines across the region, so an edge that crosses either stands out at 4 pixels wide.

In a kickoff with 1,500 viewers the page showed a p99 join time of about 400 to 650 ms per 2 s sample, while the load generator measured
396 ms over the run. A sample has only about 150 joins, and the histogram has no boundary between 500 and 750 ms. Use the page for trends
and `bench` for figures.

## The second version

[What viewers see](viewer-figures.md) replaced the join histogram and its differences. A poll now runs every second and costs 171 to 177 ms, because each
edge's status has its viewers' figures. The page holds a request open until the next poll, which saves up to a second of the 5 s that an alarm may take.

Canvas text stayed at 10 px on a wall display, and a canvas cannot take the keyboard's focus. Charts are now SVG with HTML labels, and a region is a link with one path per color.
Replacing the page's elements every second would lose the focus and interrupt taps, so an update patches them in place.

## Access

A password over plain HTTP protects little, and TLS needs a certificate that the operator's browser trusts. The page listens on loopback only,
and SSH supplies the authentication. Loopback alone is not enough, because a web page can point its own DNS name at 127.0.0.1, so the
server also checks the `Host` header.

## Statements that were false

| The page said | Cause | Change |
|---|---|---|
| "Of 7 viewers there, 7 resumed" when none had; "0 resumed" when 127 had | Every arrival within 20 s was credited to every event. | Arrivals are one event of their own. Exact attribution was not built: it needs the previous edge in each ticket, and a map by edge in each load report. |
| 0 frozen, with an edge's viewers refused everywhere | Only edges counted frozen viewers. | The retry delays of refused failovers give their number, as for waiting viewers: 7 of a true 7. A viewer reports that stall again to its next edge, so the ratio takes the larger of the two sums. |
| "Resolved" during the fault | One condition had two alarm names, and an alarm also ends when viewers give up. | One name per condition. Nothing is resolved within 6 s, during a critical alarm, or while its channel is off air. |
| "≥ 225" for 200 viewers | A stock player counts until its timeout. | No `≥`. Each timeout adds its expected excess time to a sum, which is subtracted. The close of the connection was not used, because browsers keep theirs open. |

With that correction the peak was 209 and 225 for 200, against 217 to 225. We infer that the rest is an edge's last report, which counts for 3 s while its viewers arrive elsewhere.
The agreement test has no exemption for lower bounds any more, and fails on the stall ratio of stock players: 0 against 0.0002 and 0.0005, which is 2 to 4 s in a whole run. No server sees those stalls.
