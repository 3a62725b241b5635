# Clips and retention for each channel

`watch` saved 120 s of replay in 118 s, because an edge sends each segment for its deadline. With `--to` it takes 2.1 s, at 2.5 Mbit/s on loopback.

- **A download is a flag of the Attach.** Faking early deadlines would have ranked it above live viewers, and the session's allowance would still have held it near real time.
- **It takes only spare capacity.** Each early segment is reserved from what neither viewers nor the CDN demand, so it lowers nobody. On a full edge a download continues in real time, as a replay.
- **Two offsets count from the live point that comes with the first segment.** Counted from that segment's start, `--from 11s --to 5s` lacked the last second. Counted from its end, a clip [had one segment too many](bug-clip-has-surplus-segment.md).
- **An HLS clip is a replay with an end,** in its URL. It keeps the session's rate limit, so that one ticket stays one viewer's share.
- **A clip that ends in the future is refused** with `Retry-After`. A playlist of type `VOD` must not change, and the CDN caches it.
- **A channel's retention travels in the log's clock steps,** so that all replicas expire the same entries, whatever their own configuration says during a restart.

Segments of 1 s needed no change. [Their cost](../docs/performance.md#short-segments-and-rewind) is in the requests, so it was measured at the edge; the encoder's extra keyframes and the origin's doubled entries were not.
