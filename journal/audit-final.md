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

## First round, on the product of 9bacf22

Seeds 12001 to 12006 had `-faults 200`, and all failed. Four runs of only the groups `cpu`, `server`, `publisher` and `outage`, with 484 faults together, passed.

| Seeds | Symptom | Cause |
|---|---|---|
| 12004, 12006 | An encrypted audio file had another file's key. | A restarted publisher kept the listings of files that it had missed, and the next encoder reused their names. Listings now expire. |
| 12001, 12004, 12005 | The page did not resume after a restart, or did so late. | A picture that never started, or stalled at the very end, kept it waiting. |
| 12002 | The mobile API could not return to the foreground. | Another socket had taken its port. It now keeps the port. |
| 12003, 12005 | The page's `seek` | The check's error: the seek ended beside a gap. |
| 12006 | A gateway missed `progress` by 0.1 s. | After a freeze it held a segment for 2.5 s to regain its margin. |

Three runs of `-rounds external` after those fixes had one violation: a selection of tracks repeated an old end in the page.

## Second round

[Thirteen new seeds and the soak](../docs/guarantees.md#results) ran on 0eb0cf4, and two passed. No defect of the first round returned. Nothing in the product was fixed afterwards.
The times are those of each run's record. A cause marked as a guess was not traced.

| Seed, time | What the record shows | Cause |
|---|---|---|
| 13008, 1266 s | The page's replay got a body that hls.js could not parse. That rendition had been a gap for 0.6 s, 9 s earlier, and was then saved. | A guess: the playlist listed the segment, and the edge sent a gap's empty body from an older copy of the entry. |
| 13003, 1175 s; soak, 1172 s | An edge sent 1.03 to 1.06 times its capacity. Both times, a `delay` of another edge of its region had ended under a second before. | Unknown. Forwarding between edges had changed since the first round (c83fa3b), which had no such case. |
| 13009, 1432 s | With a replica, a shield, a steering node and an edge short of CPU time, one channel had no acknowledgement for 6.1 s. Eleven viewers of five kinds missed `progress`. | The origin saved late, although only one replica was faulty. |
| 13007, 854 s | Two steered HLS players waited, with a lossy replica, a dead shield and a paused edge. | The origin saved 2.7 s late, and the first player needed 1.4 s more. |
| 13011, 647 s | A steered HLS player got a segment 3.7 s after its edge's first other viewer, just as another edge's isolation ended. | A guess: it waited for a manifest from that edge. |
| 13006, 733 s | The page's replay loaded nothing for 5.4 s while a gap lay in its buffer. The picture played on. | A guess: the gap counted as buffered time. |
| 13010, 867 s | During a backlog of 65 gaps, the page joined again, and took 4.3 s to jump. | Unknown |
| 13010, 1351 s | The lossy page left a dead region after 3.4 s, and needed 1.7 s more for its next segment. | Its timeout leaves too little for such a link. |
| 13005, 1227 s; 13009, 734 s; soak, 423 s | Over HLS, the page jumped 0.2 to 0.6 s late after a burst of saves. In the soak its edge was paused. | In the soak it could not hear of the saves, which is the [limit of early saves](early-saves.md#what-remains). Unknown in the others. |
| 13002, 240 s; 13012, 1289 s | The page played its buffer without a selected track, while all edges were full or its region was cut off. | A guess for the first: over WebTransport, a change of tracks joins again and so loses its slot. |
| 13012, 315 s | After a refusal, the steered HLS model joined again, and got segments 149 to 151 as 148 to 150. | The start pathway lists one segment as two byte ranges, so the earlier ones have a media sequence number that is one lower. The model ignores byte ranges, and keeps its position across joins. It is not corrected yet. |
| 13001, 129 s | A page's first segment had no host. | A guess: the recorder took a key's `data:` URL that ended in `/2...` for segment 2. It now ignores those URLs. |

The first round's clean group runs had made us expect a clean second round. Each of these needs a rare coincidence, and six full runs were too few to show them.

## What went wrong

- Six machines ran for 8 minutes with an ffmpeg that lacked a library. The campaign said only that a channel saved no segment.
- Runs on cores that other tests shared were useless for time bounds: the recorder was delayed for 16% of one.
- The build overlay matched a constant by its value, so a change of that value stopped every long run.
- The first soak of the second round panicked after 2 minutes, at the new fault that has no process. It was started again with the same seed.
