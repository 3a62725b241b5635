# The browser player was late, or wrong, after gaps and backlogs

**Found by** [long campaigns](audit-final.md#second-round), without a trace. A model then killed the publisher for 3 to 130 s, and paused two replicas for 3 to 20 s, under live and replaying pages over HLS.
It found these causes. That they explain the campaigns' cases is an inference: those seeds were not repeated.

| Symptom | Cause | Fix |
|---|---|---|
| A replay loaded nothing for 5.7 s while a gap lay in its buffer. | hls.js loads one segment beyond a hole, and then waits for the picture to get there. | While gaps continue the buffer, its limits for a hole and for the buffer grow by their duration. |
| After a publisher's restart the page joined again, with the reason "the audio track has stopped". | The audio's playlist listed the gaps before the video's did. | The video's playlist must reach those gaps, and is requested again to confirm them. The first condition alone left one case in about 40 restarts. |
| The picture moved by 130 s, and the notices reported 34 s. | By its source, hls.js does not align two playlists that are over a minute apart. | The next jump includes the time that the timeline lacks. |
| A jump could be 250 ms later than needed. | A blocking reload that had timed out was repeated only after a backoff. | The backoff counts from the request's start. |

In four bursts of saves that needed a jump, the page reported it within 0.2 s. A page whose edge is silent then [cannot know of the saves](bug-lag-after-large-advance.md).

**Cost.** One more request before the player changes its audio track.

**Tests.** In web/test: "a replay's buffer continues across a gap", "gaps of all tracks are no stopped audio", "a jump includes the time that hls.js omits" and "a save just after a blocking reload has timed out".
