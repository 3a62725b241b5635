# video.js froze when its device left a restricted region's network

- **Found by** a model that tested the rights independently.
- **Symptom.** Three players froze for 24.2 to 25.7 s, until the end of the run.
- **Cause.** The held steering manifest went to the previous address. video.js changes its pathway only on a manifest, and the edge answered each reload with status 403.
- **Fix.** A restricted edge redirects the requests of a stock script player whose session it has served at another address, as a draining edge does. It still sends no media. Other outsiders get status 403.
- **First attempt.** It redirected every script player with a session. The browser player then followed the redirects and never changed its edge, which `TestPlayersLeaveARestrictedRegionAndPageShowsACountryRule` showed. That player is recognized by `Cache-Control: no-cache`, which browsers send for all its requests.
- **Result.** The three players froze for 0.5 s.
- **Tests.** `TestOnlyAViewerThatHasLeftARestrictedNetworkIsRedirected`, and the script `video_js_freezes_after_leaving_restricted_network`.
