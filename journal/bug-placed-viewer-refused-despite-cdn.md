# A placed viewer was refused although the CDN worked

**Found by** a model that tested stock HLS players and the CDN independently.

**Symptom.** ffmpeg opened a placed URL after the edge had filled, and got 503.

**Cause.** When steering named no edge, the first placement stood, and a pinned player lost the CDN's pathway.

**Fix.** An edge that is full or leaving then lists only the CDN.

**Cost.** The edge does not know whether steering's probe of the CDN succeeds.

**Tests.** `TestPlacedViewerOfAFullEdgeGoesToTheCDN`.
