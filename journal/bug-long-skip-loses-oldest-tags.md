# A long skip lost its oldest tags

**Found by** a model, in the simulation, from the documented limit.

**Symptom.** After a skip of more than 256 tags or 64 KiB, the client got only the newest. 64 KiB is 14 minutes of a 150-byte tag on each 2 s segment.

**Cause.** The whole list preceded the next segment, so the edge and the client had to hold it, and playback waited for it.

| Option | Result |
|---|---|
| Bound the client in bytes, and fetch what precedes the edge's start | Built first, in ec996c92. It left the 64 KiB, and omitted the tags if the fetch took over 1 s. |
| Raise the bound | Not built. A replay window can have 29 MB of tags, and playback would wait one round trip for each 8.8 kB. |
| Deliver old tags as they arrive, beside the live ones | Not built. An old `EXT-X-CUE-OUT` would follow its `EXT-X-CUE-IN`. |
| Hold the live tags in the client until the old ones have arrived | Not built. That buffer grows for as long as the download lasts. |
| Count the live tags as missing too, and read all from the timeline in batches | Chosen. The backlog is a range of sequence numbers, so it survives a move and a change of tracks. A slow reader's queue uses it to recover what it has dropped. |

**Measured** in the simulation, with 1,200 skipped segments of 1 kB of tags each: playback resumes within 1 ms of a run without tags, and does not stall.

**Wrong guess.** One batch per round trip was expected to deliver those 1.2 MB within 60 s. It took 69 segments, because batches use the allowance that the media leaves, which was about 20 kB for each simulated segment.

Batches were first charged like other control messages. An idle session's rate is then 32 kbit/s, and 126 kB took up to 16 s over real sockets. They are now charged at the lowest rendition's rate at least.

**A second loss.** With real processes, the gateway still lost the tag of the segment before the skip: the segments after it displaced it from the playlist between two reloads. Tags that no playlist has listed now move to the first listed segment.

**Cost.** Completeness, order and prompt playback together make live tags late while a backlog lasts. `TestLiveTagsAreOnTimeAfterALongSkip` is expected to fail.

**At the end of a stream** the remaining tags had no segment, and came with the next stream. The end now waits for the last batch, and carries them.
`client.End.Tags` is a string, because a slice would make comparisons of that event panic.

**Compatibility.** Earlier clients ignore the new flag and the line with the range. A client asks an earlier edge for the list as before, and gets its newest 64 KiB.

**Tests.** `TestTagsOfASkipBeyondTheHistoryAreDelivered`, `TestTagBatches*`, `TestRefetchTagsRepeatsThoseFromAnEventOn`, and `TestAllTagsOfALongSuspensionArriveInOrder` with real sockets. `long_skip_loses_oldest_tags.py` runs the gateway and Chromium.
