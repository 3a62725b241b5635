# The browser player heard of a backlog 1 s late after a change of rendition

**Found by** the fault campaign (`live_lag`, seed 13003): a page over HLS jumped 0.9 s after the other viewers of its edge, just after a change of rendition. That this cause explains that case is an inference.

**Cause.** hls.js sends a blocking reload only after a playlist that has advanced. If it returns to a rendition whose playlist is unchanged, it polls every half target duration.

**Fix.** In live playback, an unchanged answer to a request without blocking counts as an advance. In Chromium, the time without an open reload after such a return fell from over 1 s to under 20 ms.

**Test.** In web/test: "hls.js resumes blocking reloads after an unchanged playlist".
