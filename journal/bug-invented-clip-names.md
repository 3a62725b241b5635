# Invented clip names on the CDN overloaded an edge

**Found by** a model that tested the rights independently.

**Symptom.** One signed URL sent 170 `HEAD` requests per second for clips of 2 hours with ever new bounds. An edge with one core lowered `max_viewers` from 1,000 to 15.

**Cause.** No cache has a new name, and the edge limited a pull's bytes only after rendering it.

**Fix.** A pulled clip, in HLS or DASH, takes one token for each entry before it is rendered. Short clips therefore still pass during such a flood. Long ones of other viewers compete with it, because a pull names no viewer.

**Test.** `TestInventedClipsOnTheCDNAreRefusedBeforeTheirRendering`.
