# The browser player does not report a pending track

- **Found by** the fault campaign (`tracks`, seed 13007): a replay changed a track 0.1 s after all three replicas began to fail, and played for 6 s without it and without a notice.
- **Cause.** Probably no cache had that track's segments, which were 50 s old. The record has no requests for tracks, and does not say whether audio or subtitles changed. The player reports a condition only once its picture has stopped.
- **Why it is open.** Nothing can supply the track in such an outage, and a notice would be a new kind of event. No fix was built.
- **Test.** In web/test: "expected failure pending-track-is-not-reported". It requires only the notice.

**Superseded** by [a later change](browser-routing.md), which fixes what is called open above.
