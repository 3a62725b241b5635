# The CDN's `dvr` playlists of young streams were refused

- **Found by** a model that tested [the bound on invented names](bug-invented-rewind-names.md) independently.
- **Symptom.** With one core, a window of 24 hours and 10 playlists of at most 48 entries, 35% of the reloads failed. With 24 channels and 2 hours, 45 of 120 playlists had no update for over 8 s.
- **Cause.** A playlist was charged for its whole window, also for entries that did not exist.
- **Fix.** It is charged for the entries that it lists. Many cheap names could then grow beyond the budget together, so a reservation grows only while there is room, and only the rest shares the rate of the clips.
- **Cost.** One more list of a channel's entries per segment, while the CDN pulls a rewind playlist.
- **Tests.** `TestRewindPlaylistOfAYoungStreamIsChargedForItsEntries` and `TestReservationsOfGrowingPlaylistsStayWithinTheBudget`.
