# A CDN applies no revocation, limit, prefix or country (open)

- **Found by** a model that compared the manual with the promises.
- **How it shows.** A viewer that is revoked, is over its limit, or has left its prefix or country keeps playing its URL on the CDN until its session ends.
- **Cause.** A CDN checks one signature over the channel and the expiry, and asks no node about a cached file. Two viewers whose sessions end in the same second have the same URL, so nothing can end only one of them.

| Option | Result |
|---|---|
| Sign URLs for a short time | Tried with 10 s, nginx and ffmpeg. An honest player stopped after 16 s of media, and played all 30 s without the change. A stock player never asks for a new URL. |
| Give tokens with limits no such URL | It refuses honest viewers when the edges are full, and any subject can be revoked later. |
| Name the viewer in the URL, and let the CDN ask an edge about it | Not built. It would work, but only once each CDN has new rules: the documented signature and cache key have no room for a name. Each viewer would also cost the full edges a request every few seconds. |

- **Bound.** The URL ends at `session_exp`, or 4 hours after `exp`. A new signing key ends all URLs at once. A denied viewer gets no new one.
- **Test.** The row `CDN` of `TestEveryDenialEndsEveryPathAndSparesTheHonestViewer`, of which all cells but the session's end are expected to fail.
