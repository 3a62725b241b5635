# A seek in the browser player lands late if streams' dates overlap

- **Found by** an earlier test, which left no script. The model that wrote this test reproduced it.
- **Symptom.** The seek skips as much as another stream's audio lacks at the same date, with a notice.
- **Cause.** `convertTime` takes the audio segment with the nearest date, whatever its stream. The player then passes that stream's gaps. No fix has been tried.
- **Test.** `seek-lands-late-if-dates-overlap` in `web/test/known-issues.test.js`, expected to fail.

**Superseded** by [a later change](browser-routing.md), which fixes what is called open above.
