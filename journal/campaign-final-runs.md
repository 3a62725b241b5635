# The last long campaigns of 0.5.1

A model traced the violations of [three runs](../docs/guarantees.md#results) from their records and logs. No check was changed, no run was repeated, and every bug is open.
The tests show each mechanism in a simulation. None was reproduced with real processes.

| Seed, time | Check | Bug |
|---|---|---|
| 13008, 1530 s | `token` | [A steering node's clock delays a token's renewal](bug-steering-clock-delays-token-renewal.md) |
| 13008, 1142 s | `bystander`, twice | [Viewers move after the shields have recovered](bug-recovered-shields-move-viewers.md) |
| 13008, 311 s | `bystander`, twice | [Gaps make the browser player join again](bug-live-gaps-cause-rejoin.md) |
| 13007, 1708 s | `tracks` | [A pending track is not reported](bug-pending-track-is-not-reported.md) |
| 13007, 1636 s | `progress` | [A replay freezes at the gaps before another stream](bug-replay-freezes-before-final-gaps.md) |
| 13005, 932 s | `bystander` | [A replay takes a waiting edge for a hung one](bug-replay-leaves-edge-in-origin-outage.md) |

## The earlier run of 13005

It ran on e44dbc1. `bystander`: three HLS players left their edges, which is not traced. `ingest`: one overlap of 100 ms, probably at [a discarded keyframe](bug-overlap-at-discarded-keyframe.md). `audio`: two segments, probably from [an error of the modelled player](bug-campaign-misnumbers-inline-audio.md).
