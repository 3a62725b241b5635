# One unanswered request for the first token hung the gateway

- **Found by** a model that tested the clients independently.
- **How it showed.** The application's first `FetchToken` never returned. The player got status 503 nine times in 72 s, and there was no second call and no event.
- **Cause.** Only a refresh had a timeout. Each request of the player kept the waiting playback alive.
- **Fix.** Every call through the gateway has the refresh's 30 s. The playback then fails with that error, and the player's next request starts another.
- **Test.** `TestFirstTokenRequestHasATimeout`.
