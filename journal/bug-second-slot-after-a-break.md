# Browsers that waited for the next stream were refused when it began

- **Found by** a model that tested the browser player independently.
- **Symptom.** With four browsers on six slots, two were refused for 11 s at the start of the second stream.
- **Cause.** The player joined again to learn the new renditions. Its new ticket needed a second slot while the edge still held the first.
- **Fix.** The player names its ticket and edge in that join, and steering renders the playlist for the same session.
- **Cost.** Two optional join parameters. An older steering node ignores them.
- **Test.** `TestJoinThatContinuesASessionNeedsNoFreeSlot`, and "a viewer that has waited for the next stream keeps its session" in `web/test/source.test.js`.
