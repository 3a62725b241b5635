# One region between machines

Every earlier figure with full-size segments came from loopback, where a segment reaches an edge within 30 ms of its save. `scenarios/one-region.yaml` puts 60 edges on their own machines, with an MTU of
1,500 bytes, behind an origin that is 100 ms away and loses 0.5% of its packets. [Earlier results](earlier-results.md#one-region-between-machines) has the result.

## The first run measured the harness

| Run | Stall ratio | Bitrate ratio | Violations |
|---|---|---|---|
| First | 0.0038 | 0.27 | 2 of `silent_stall` |
| After the correction | 0 | 0.645 native, 0.945 HLS | None |

Each of the 30 generator machines emulated a thirtieth of every edge's uplink, which is less than one viewer's burst. An earlier run of `separate-machines.yaml` on 21 machines had
an unexplained stall ratio of 0.002 with the same harness. It probably had the same cause; we did not repeat it.

## Late fetches cost native viewers their rendition

| Saved to ready at the edge | Share of fetches |
|---|---|
| 0.25 s | 32% |
| 0.5 s | 53% |
| 1 s | 78% |
| 2 s | 98% |

We suspected TCP from the origin to the shields, where 2 MB cross a long, lossy path once every 2 s. That guess was half wrong: in the third run a segment was ready at the shields after 0.36 s and at the edges after 0.63 s, and the tail came from the shields' saturated links ([details](distant-origin.md)). HLS viewers play further behind and did not notice.

An edge replaced a rendition whose fetch was late by a lower one, whatever the viewer's buffer. On loopback a late fetch meant a failed shield, so that rule had never cost anything. The edge now waits
while the viewer has buffer beyond its failover reserve. With it, and with 8 cores for each shield, a third run on 99 machines had a native bitrate ratio of 0.915. Error correction between the origin and the shields would shorten the fetch itself, and is not built.

That third run had 52% of its fetches ready within 0.5 s and 73% within 1 s, and a native bitrate ratio of 0.785 in the surge. [The fan-out](fan-out.md) removed that limit.

## The report of the last run

spillway bench scenarios/one-region.yaml --hosts ... --viewer-machines 30 --external-outage 30,3

93 machines with an MTU of 1,500 bytes ran 60 edges, one each, and 450 viewers with full-size segments. The origin is 100 ms away, with 0.5% loss each way.
An edge's machine was destroyed at 25 s, and that of the top rendition's shield at 45 s. The run is valid, with no violation or refusal.
It has commit 756a8d7, whose edges of 120 Mbit/s forwarded two copies of a segment. They now [forward one](earlier-results.md#shields), which has not run between machines.

| Figure | Native | HLS |
|---|---|---|
| Start p99 in the surge, ms | 212 | 346 |
| Bitrate ratio in the surge | 0.985 | 0.954 |
| Stall ratio in the surge | 0 | 0 |

| `spillway_relay_segment_ready_seconds` at the edges | Fetches | Mean | Within 0.5 s | Within 1 s |
|---|---|---|---|---|
| Before the shield's loss | 3,219 | 0.29 s | **87.1%** | 100% |
| From 4 s before it | 2,399 | 0.34 s | 78.7% | **97.6%** |

The bold cells **miss** the target of 99%.
