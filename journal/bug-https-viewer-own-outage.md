# Viewers on HTTPS left a healthy edge after an outage of their own link

- **Found by:** A model that checked its own record of clients' requests.
- **Symptom:** 18 moves in 120 outages of 1.5 s.
- **Cause:** An answer of steering counted as proof that the link works. It came on another TCP connection, while the edge's was still in retransmission backoff.
- **Fix:** If the home region's answer is late too, the viewer waits for as long again as its edge has been silent, at most 2 s. That alone left 2 and 4 moves in two runs, where the outage had ended just before the request to steering. So a silent stream also fails no sooner than 1.4 s after its first unanswered probe, and a failover without steering waits 1.4 s instead of 0.9 s.
- **Cost:** A failover over HTTPS takes up to 0.55 s longer on a short path, and up to 2 s longer if steering is slow at the same time.
- **Test:** `TestStreamViewerWaitsForRetransmissionAfterItsOwnOutage`.
