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
