# The bill lacked the packets after a connection's close

## How it showed

A model that tested session records independently compared them with an nftables counter. ffmpeg sends `Connection: close` when it plays DASH.
On a link of 4 Mbit/s with 8% loss, the records had 90.5 to 90.9% of the bytes, and 98.1% without loss. The same player with HLS had 99.7%.

## Cause

A write returns once the kernel has the bytes, so the edge closed such a connection with nearly the whole segment unsent. The meter then added the unsent payload, and could read no more
counters. The headers and all retransmissions were missing from the bill and from the edge's cap. The connection's pacing limits and path measurements ended too.

## Fix

A connection of an authenticated client with more than two packets pending now ends with `shutdown`, which the viewer cannot tell from a close. The meter keeps the descriptor until everything
is acknowledged, for at most 30 s, or 3 s without an acknowledgement. It keeps its slot in the connection limit for that time, which is the cost. What is still unsent then is counted with its headers.
A reset, and a connection that passes to the next process, are closed at once as before. The case now gives 99.5% in two runs.

We did not try two other options. An estimate from the connection's earlier loss has no data, because each connection carries one response. `sock_diag` can read a closed socket, but loses it at the last acknowledgement.

## Tests

`TestPacketsAfterTheCloseAreCounted` and its neighbours in `internal/transport/viewerhttp/linger_test.go`, and the case `bill_omits_bytes_after_connection_close`.
