# The browser player's seek into filler skipped media of another rendition

- **Found by** a long fault campaign, seed 40002: a seek missed its position by 3.55 s.
- **Symptom.** The seek landed in an entry that was filler in both renditions. The next entry was filler only in the lowest, and was skipped too, with a notice.
- **Cause.** The start compared the renditions only at its first entry. The engine then skipped to the next media of its own rendition.
- **Fix.** If another rendition's media resumes first, the replay starts there, with a `jump` notice. It needs one more round of playlist requests in that case only.
- **Measured** in Chromium, with filler from 30 to 32 s in both renditions and to 36 s in the lowest: a seek to 30.7 s showed 36.1 s before the fix, and 32 s with it.
- **Limit.** A replay that plays into such filler, or seeks within its engine, still skips to the next media of its own rendition, and reports that.
- **Test.** "a replay starts at the first media of any rendition after the filler at its position" in `web/test/filler.test.js`.
