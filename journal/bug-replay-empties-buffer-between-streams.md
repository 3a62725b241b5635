# A browser's replay loads the next stream only when its buffer is empty

**Found by** the fault campaign (`progress`, seeds 13002 and 13004). **It is open.**

**Symptom.** Before an encoder's restart, a replay loads no segment for up to 7.6 s. Its picture plays meanwhile, but has no buffer at the change of streams.

**Cause.** hls.js reads the renditions and tracks once, so each stream needs its own source and engine. The player starts them when the element has ended.
A fix must open the next source early, and keep it apart from those of a seek or a failure. It has not been attempted.

**Test.** In web/test: "expected failure replay-empties-buffer-between-streams".

**Superseded** by [a later change](browser-routing.md), which fixes what is called open above.
