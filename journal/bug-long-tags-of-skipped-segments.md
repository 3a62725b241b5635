# Clients got only the newest 880 bytes of skipped segments' tags

- **Found by:** The model that added those tags to the Announcement.
- **Symptom:** A tag of over 880 bytes on a gap or a skipped segment never arrived, nor did the older tags of a long skip.
- **Cause:** The list had to fit one datagram.
- **Fix:** An Announcement says when its list is cut. The viewer then requests the list in pages, and delivers the segment after it. A further skip keeps the entries that have arrived.
- **Cost:** A new message and two flags, which older programs neither get nor read. A cut list takes one round trip per 8.8 kB, beside the segment's transfer. The history is bounded by 64 KiB at the edge and by 256 tags at the viewer.
- **Test:** `TestLongTagOfAGapIsDelivered`, `TestLongTagsOfSkippedSegmentsArriveWholeOnLossyLinks`.
