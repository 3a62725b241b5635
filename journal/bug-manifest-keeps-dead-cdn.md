# The steering manifest kept a player on a dead CDN

**Found by** a model that tested stock HLS players independently.

**Symptom.** With the CDN down and the other edges full, a pause of 3 s left video.js frozen for 12 of the next 30 s.

**Cause.** Only steering nodes knew whether the CDN worked. A manifest that named the CDN lasted 60 s, and video.js changes its pathway only when it gets a manifest.

**Fix.** The reply to a load report says whether the CDN fails. If every steering node says so, edges rank it last, and a manifest for the CDN lasts 3 s.

**Rejected or wrong.** Omitting the CDN from the manifest also withheld it for up to 2 s after its recovery.

**Cost.** A player that has moved to the CDN asks for manifests as often as before its move. A steering node of the previous release reports no failure.

**Tests.** `TestPlayerLeavesAFailedCDN`.
