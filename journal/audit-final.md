# Long campaigns on version 0.5.0

The campaign and its checks were changed by a model that wrote no product code. Each run had `-browser` and its own 4 vCPUs of AMD EPYC.

## Problem

At 9fa2332, all eleven finished seeds and the soak had violations. Three of the campaign's checks were [weaker than they had been](loosened-tests.md),
and three operations of the hosts' property test never met a real deployment: an end and a restart, a change of address, and slow reading.

## What the old records showed

| Symptom | Diagnosis from the record |
|---|---|
| `progress` of native viewers on an edge without CPU time | Each got its late notice 4.5 s after its last segment, and the next segment 0.5 to 0.9 s later. Five of six were replays, whose buffer postpones the deadline. The edge still answered. |
| A steered HLS player waited 7.3 s. | Its manifest handed it to an edge that viewers could no longer reach. |
| No segment for over 5 s after an outage of 2 minutes | One upload held 61 entries, which were all acknowledged at its end. |
| `live_lag` on the encrypted channel | One segment spanned the publisher's outage. |
| The page's `tracks` | The recorder's error. We had reported it as the player's. |

## Changes to the campaign

| Change | Result |
|---|---|
| Rebalancing needs a visible reason, and has no cost. | No move in six old records had a cost. Each of the 11 lower renditions after a move came with a fault of the origin or on a lossy link. Six moves within a region left a viewer at the top rendition, so the viewer's own rendition cannot be the reason; their edges' links were 86 to 97% full. |
| No exemption for steered HLS | Two more `progress` violations in those records |
| The encoders stop cleanly and restart. The client and the page stay. | It found the wrong keys and all the page's defects below. |
| A NAT gives all UDP sockets another address. | No violation. TCP is left out, because a stock player would only wait for its own timeout. |
| A fifth of the operations read slowly. | No violation. Their event times say nothing, so only bytes and order are checked. |
| The record is written each minute. | The first defects were known after 6 minutes of a 28-minute run. |

## First round, on bb7d573

Seeds 12001 to 12006 had `-faults 200`, and all failed. Four runs of only the groups `cpu`, `server`, `publisher` and `outage`, with 484 faults together, passed.

| Seeds | Symptom | Cause |
|---|---|---|
| 12004, 12006 | An encrypted audio file had another file's key. | A restarted publisher kept the listings of files that it had missed, and the next encoder reused their names. Listings now expire. |
| 12001, 12004, 12005 | The page did not resume after a restart, or did so late. | A picture that never started, or stalled at the very end, kept it waiting. |
| 12002 | The mobile API could not return to the foreground. | Another socket had taken its port. It now keeps the port. |
| 12003, 12005 | The page's `seek` | The check's error: the seek ended beside a gap. |
| 12006 | A gateway missed `progress` by 0.1 s. | After a freeze it held a segment for 2.5 s to regain its margin. |

Three runs of `-rounds external` after those fixes had one violation: a selection of tracks repeated an old end in the page.

## What went wrong

- Six machines ran for 8 minutes with an ffmpeg that lacked a library. The campaign said only that a channel saved no segment.
- Runs on cores that other tests shared were useless for time bounds: the recorder was delayed for 16% of one.
- The build overlay matched a constant by its value, so a change of that value stopped every long run.
