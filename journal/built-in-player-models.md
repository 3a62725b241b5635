# Three models of a built-in player

## Problem

The benchmark's one built-in player had Media3's header fields, and the error handling of hls.js. It began on the start pathway, and left an
edge that it could not reach. Media3 does neither. The headline start time came from that model, and no benchmark noticed that Media3 1.11 rejected the join URL's playlist.

## Options

| Option | Verdict |
|---|---|
| Run Media3 itself | No package has it, and a JVM for each viewer does not reach 1,000 viewers. |
| A second, separate model | Playlists, audio and the buffer would be written twice, although only the parser, the first pathway and errors differ in ways that matter here. |
| **Kinds of the one model** | Chosen: `media3.go` has the differences, and the earlier model stays as `specification`. |

## Rules, read in the source of Media3 1.11.2

| Rule | Class |
|---|---|
| A repeated URL is dropped, and unequal pathways are then an error. | `HlsPlaylistParser`, `HlsRedundantGroup` |
| `PATHWAY-ID` is applied before the playlists exist. It is reported in `_HLS_pathway`, but the first variant's pathway serves the requests. | `DefaultHlsPlaylistTracker`, `HlsContentSteeringTracker` |
| Only six statuses cause a fallback: to a track first with Content Steering, and to a location first without. Other errors repeat the URL after 0, 1, 2 s and so on. | `DefaultLoadErrorHandlingPolicy` |
| Status 503 for a blocking reload causes a plain reload. | `DefaultHlsPlaylistTracker` |
| A request's fourth error is thrown only when a renderer has no data. | `Loader`, `ExoPlayerImplInternal` |
| A failed steering manifest is not retried before its `TTL`, or before `Retry-After` with status 429. | `SteeringManifestTracker` |

A segment on a silent edge thus fails after 4 x 8 + 3 = 35 s, which the model's test confirms.

Not modelled: Media3's bandwidth meter and track selection, its start buffer, the exclusion of one rendition's URL instead of a whole pathway, and
`BehindLiveWindowException`. The multivariant request keeps the application's fallback for all kinds. `unsteered` stands for televisions too, whose source is not public.

## Baseline: the product of 9d3e4b67

`spillway bench scenarios/broadcast.yaml --seed N` with seeds 7201 to 7203, on 32 idle AMD EPYC vCPUs. All runs were valid. Start times are from the window `kickoff`, and the rest from the whole run.

| Viewers | Start p50, ms | Start p99, ms | Stall ratio |
|---|---|---|---|
| Native | 67, 71, 67 | 172, 186, 177 | 0 |
| hls.js | 138, 158, 137 | 918, 715, 726 | 0.0002, 0.0001, 0.0001 |
| `specification` | 154, 147, 144 | 1,127, 918, 687 | 0.0008, 0.0005, 0.0021 |
| `media3` | Never starts | Never starts | |
| `unsteered` | 197, 200, 192 | 1,162, 1,162, 2,214 | 0.014, 0.019, 0.029 |
| All | 124, 135, 122 | Never | 0.0019, 0.0027, 0.0043 |

The runs had 8, 15 and 20 violations of `failover`, 8, 7 and 15 of `live_lag`, and 257, 271 and 256 of `silent_stall`.
Once no URL was repeated, `media3` started in 191, 188 and 204 ms at p50, and in 1,412, 1,499 and 1,777 ms at p99.

A first measurement showed three equal kinds, and Media3 starting on a playlist that it must reject. The generator had labelled each viewer, but had not passed the kind to its player.
