# With AES-128, a clean restart of the publisher was a discontinuity

- **Found by** a model that tested ingest independently.
- **Cause.** Only timestamps could show that the first entry continues the last, and AES-128 hides them.
- **Fix.** For such media, the playlists decide: every rendition has the next number, and no track has a discontinuity.
- **Tests.** `TestFirstEncryptedEntryAfterARestartSaysWhetherItFollowsTheLast`, `TestRestartOfThePublisherFollowsThePlaylistsOfAES128`.
