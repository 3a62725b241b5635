# Shaka Player loaded its initialization section from a silent edge

**Found by** `TestPlayerMatrix`, in `silent_region/fmp4/uniform`.

**Symptom.** Shaka Player moved to the reserve, loaded playlists and segments there, and showed none of them. It requested `init-0.mp4` from the silent backup edge again and again.

**Cause.** It takes an initialization section for a new one if the set of its URLs has changed, as after a failed request. The comparison, `InitSegmentReference.equal`, sorts the URLs in place.
So the request goes to the ranked pathways in alphabetical order, and the manifest ranked the failed edges last instead of omitting them. The outcome depends on the edges' names, and on no recent change.

**Fix.** With fMP4, the manifest of Shaka Player omits the edges that have failed. An absolute URI of the section would need a playlist for each viewer.

**Cost.** When a backup edge fails or returns, the player loads the section once more, possibly from its reserve.

**Tests.** `TestPlayerWithOneRetryIsNotOfferedAFailedEdge`, and that trial with `-matrix`.
