# The start pathway gave segments other numbers than an edge

**Found by** a long fault campaign.

**Symptom.** A modelled player that joined again got segments 149 to 151 as 148 to 150.

**Cause.** The first segment was listed as two byte ranges, so that playback began after a third of it. Each range takes a media sequence number, so the earlier segments had to move by one.

**Fix.** The start pathway lists whole segments. That also removed its substitutions of the lowest rendition.

**Rejected or wrong.** Omitting the earlier segments leaves the first range under its predecessor's number, and the playlist under three target durations.

**Cost.** A slower start for channels with fMP4 chunks, and for synthetic ones. [Earlier measurements](hls-join.md) put it at 110 ms on mobile links, and at a kickoff p99 of 914 instead of 752 ms, with under half the stalls. It was not measured again.

**Tests.** `TestStartPathwayHasTheNumbersAndSegmentsOfAnEdge`. `TestStartPathwayOfChunkedEncryptedBroadcastIsDecoded` replaces `TestShortFirstEntryOfEncryptedBroadcastIsDecoded`, with the same broadcast and limits.
