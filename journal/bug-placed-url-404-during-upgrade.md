# A placed URL got status 404 from the CDN during an upgrade

**Found by** a model that read the HLS fixes independently.

**Symptom.** With one of two edges of 0.5.0 upgraded behind nginx, 9 of 16 requests for placed playlists got status 404.

**Cause.** An upgraded edge listed CDN directories and playlists that an edge of 0.5.0 does not serve, and the CDN pulls from both.

**Fix.** An edge lists the names of 0.5.0 until its region's steering nodes, which are upgraded last, all reply to its load reports with `current_cdn_names`.

**Rejected.** Inferring the version from `is_configured`, which an upgraded steering node also omits for an edge that has been removed.

**Cost.** A viewer placed during the upgrade keeps the CDN URLs of 0.5.0, without the timeline or the player's own playlists.

**Test.** `TestPlacedURLHasLegacyCDNNamesUntilSteeringIsUpgraded`.
