# A pull took a rotating host for a backup

- **Found by** a model that tested [the selection of a pull's server](bug-pull-server-selection.md) independently.
- **Symptom.** Each multivariant playlist named another host, and URLs expired after 12 s. Each expiry stalled the channel for over 3 s, with 39 to 94 errors in 56 s.
- **Cause.** The old host stayed selected with its expired URLs, and only a move after a stall left it.
- **Fix.** In a stream that has never listed two servers, an only server is the known one, so a track takes its new URL at once.
- **Failed attempt.** Requiring equal paths passed the simulation, but the real case has its token in the path.
- **Cost.** If that host has another encoder, and the old one keeps working, a track that fails once changes its encoder alone.
- **Test.** `TestPullFollowsAServerWhoseHostChangesWithEachPlaylist`.
