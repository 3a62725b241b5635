# Synthetic segments were part of the real stream after them

**Found by** a model that tested the operator's tools independently.

**Symptom.** After `spillway publish --channel final`, ffmpeg refused the real stream of that channel with `dvr`, and for its first 6 s without.

**Cause.** A stopped synthetic publisher ends no stream, and only a change from fMP4 counted as an end. So the playlists began with `N.bin`.

**Fix.** A change between synthetic and real media also ends a stream, in both directions.

**Cost.** A replay that starts in the synthetic segments ends with them. An origin of an earlier version does not mark that end, so a synthetic viewer's `dvr` playlist can then change to the real stream.

**Tests.** `TestStreamEndsAtAContainerChangeThatNoPlayerFollows`, and the script `synthetic_rehearsal_breaks_dvr_joins`.
