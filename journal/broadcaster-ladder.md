# A broadcaster's ladder

## Problem

Ingest kept 8 renditions and one audio group for each. Edges lowered a viewer by index, so in a ladder of H.264 beside HEVC the next lower rendition could be one that it cannot decode.

## Decision

- **A variant with another audio group is the same rendition.** Its video is saved once, and the further groups are in the rendition's attribute `X-SPILLWAY-AUDIO`, so no stored format changes.
  The AAC group is the rendition's own, because everything decodes it. One rendition for each variant would have saved the video twice, and reached the limit with 8 pictures.
- **A native viewer declares its codecs** in its track selection. Without a declaration it gets H.264 and AAC, if the channel has them. The edge cannot guess: before, a phone without HEVC got whatever fitted its link.
- **Audio is checked before the video codec is chosen.** The other order took the audio of the lowest selected rendition for decodable: a viewer that declared only HEVC got HEVC with E-AC-3 beside H.264 with AAC, and a silent lowest rendition excluded all those with AC-3.
- **An HLS player chooses its codec itself,** so its floor is the lowest rendition of that codec, and `max_bitrate` keeps the lowest of each.
- **A session's bursts grow with the variants.** ffmpeg opens every variant before it plays, and 32 of them exceeded the limits that were sized for 8.
- **Media3 gets a query on the variants of further groups.** By its source, it drops a variant whose URL it has seen, and with Content Steering then that audio group.

## video.js and HEVC in MPEG-TS

video.js excludes the other pathways before it checks codecs, and a move enables everything that was excluded for its pathway. Without `PATHWAY-ID` in `EXT-X-CONTENT-STEERING` the check comes first.
Script players then start on the pathway that is listed first. Omitting the HEVC variants would have taken them from hls.js and Shaka Player too.

`broadcaster_ladder_does_not_play.py` plays 32 variants in hls.js, Shaka Player, video.js, Chromium, the page and `watch`. The tested Chromium has no HEVC or AC-3 decoder, so only ffmpeg has decoded those.
