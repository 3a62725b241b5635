# Shaka Player had no Content Steering with HEVC in MPEG-TS

**Found by** `TestPlayerMatrix`, in `silent_edge/ts/mixed` and `silent_region/ts/mixed`.

**Symptom.** Shaka Player stopped for good when its edge fell silent, also with the guide's settings. Behind plain web servers it froze for 6.4 s.

**Cause.** It requested no steering manifest, and repeated each request on the silent edge. Such a channel's `EXT-X-CONTENT-STEERING` had no `PATHWAY-ID`, because with one video.js enables
the HEVC variant of another pathway at a move. Shaka Player 5.3 ignores a tag without that optional attribute.

**Wrong guess.** The failures were put down to a loaded machine. They show on idle cores.

**Fix.** A script player gets both tags. Shaka Player takes the first that has the attribute, and video.js and hls.js the last.

| Rejected option | Reason |
|---|---|
| A `PATHWAY-ID` that names no pathway | video.js would exclude every variant. |
| No HEVC variant for script players | hls.js and Shaka Player decode it where the browser can. |
| HEVC only on the first pathway | By its source, video.js would keep that variant excluded. Every player that decodes HEVC would lose its failover. |
| A `PATHWAY-ID` from an empty `EXT-X-DEFINE` variable, which Shaka Player does not substitute there | An empty ID breaks another rule of HLS. |

**Cost.** HLS allows the tag only once. Only script players on such a channel get two, and a join does not show which of them it is.
A ladder with only HEVC has one tag, because video.js cannot play it at all.

No single tag serves a mixed ladder. Shaka Player 5.3 needs the attribute (`processContentSteering_`). With it, video.js marks the other pathways' variants before it checks their codecs,
and a move clears every exclusion with that mark (`excludeThenChangePathway_`).

**Tests.** `TestEveryScriptPlayerHasContentSteering`, and those trials with `-matrix`.
