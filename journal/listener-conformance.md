# What HTTP, TLS and Linux require of the listeners

## Problem

Faults that operators of other servers had reported were tried on ours, and six reproduced. We then read each listener for the same kinds of fault.

| Fault | Measured before | Decision |
|---|---|---|
| A path drops packets over 1,400 bytes without ICMP. | No segment in 12 s | MTU probing. No socket option enables it. A fixed lower `TCP_MAXSEG` would cost every viewer, and still guess. |
| HAProxy checks with OPTIONS. | 204 from a node that was not ready | Only a request with `Access-Control-Request-Method` is a preflight. |
| A limit of 1,024 open files | 101 of 600 viewers got no answer, nor did `status`. | The listeners share the limit. See below. |
| A failed handshake | No metric or log line | net/http reports it only for a bare `*tls.Conn`. The ingest listener had the same fault. |
| An expired or missing intermediate | The reload succeeded, and the metric said 89 days. | See below. |
| A silent resolver, then 4 s without shields | 6 or 7 of 20 segments | See below. |
| Acknowledgements delayed by 100 ms, as Apple's are | 19 of 20 playlists were retransmitted, which counted as 1% loss. | See below. |

Reading found the others: `gzip;q=0` selected gzip, `br;q=1.0` did not select Brotli, the gateway refused preflights, the dashboard answered any method,
a HEAD could open a tunnel, and the publisher read its certificate only once. The rejected options below were not built.

## Open files

Lowering `max_viewers` to fit would also refuse UDP viewers, which need no descriptor. Admitting by the connections that are open would
overcommit in a surge, because a player opens its second one later. So an edge offers room for as many further viewers as could all use HLS.

## Chains

The earliest expiry in the file is wrong for a chain that ends with an expired cross-signature. Clients ignore that one, and every edge would
leave service at the same second. So the chain ends at the first certificate that a trusted root has signed. A lone certificate that does not verify may
come from a private root, and gets only a warning. RSA alone would cost a quarter of steering's CPU time, so it is a second certificate.

## DNS

A cache with a lifetime would delay a moved node's new address. A fallback after the lookup's failure would come after 10 s, and the publisher's probe has
350 ms. So every connection starts a lookup, and waits for it 100 ms at most, or not at all after a failure. A node also resolves its peers in
advance, because a failover dials a shield that it has never used.

## Delayed acknowledgements

The minimum retransmission timeout of 50 ms shortens lossy joins, so we did not raise it for all. A connection gets the kernel's 200 ms while most of its
retransmissions are reported as duplicates, and those do not count as loss.
