# Gaps make the browser player join again

- **Found by** the fault campaign (`bystander`, seed 13008): after a publisher had lost its spool, two pages joined again with the reason "the picture is frozen", just as the new stream's first segments arrived.
- **Cause.** The first new entry ended the condition `late`, so the watchdog began to count its 3 s. Gaps used 2 s of them, and the rest was too short for the jump and the new picture.
- **Why it is open.** If gaps or jumps stopped the watchdog, it could miss an engine that has really frozen. No fix was built.
- **Test.** In web/test: "expected failure live-gaps-cause-rejoin".

**Superseded** by [a later change](browser-routing.md), which fixes what is called open above.
