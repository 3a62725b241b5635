# I-frame playlists

Apple's authoring rules require them, and televisions use them to scan. An encoder's own were dropped, because they use byte ranges.

| Option | Result |
|---|---|
| Byte ranges into the segments | The playlist needs each keyframe's length. An entry lacks it, so this changes the stored format, or an edge fetches 2 hours of segments to list them. |
| **A file for each segment's first frame, cut on request** | The playlist is a presentation's track like any other, also in replays, clips and on the CDN. Nothing is stored. `BANDWIDTH` is an estimate. |

The cut reads only the container, so it works with `cenc` and `cbcs`, but not with AES-128.
An edge fetches a whole segment for one frame, so only the lowest rendition of a codec and one of at most a third of the highest bitrate have such a playlist.
A plain live playlist has nothing to scan, and every line delays a join, so there only Apple's players get them.
