# A test of a blocked reload failed after a slow restart

- **Found by** a run of all checks on overloaded cores, in `TestConnectionsSurviveTheEdgesProcess`.
- **Cause.** The test asked for a playlist with segment 3, killed the edge, and required that segment in the answer. The next process answered 12 s later, with the segments 4 to 9. HLS allows that: the playlist must end with that segment or a later one.
- **Fix.** The test now requires exactly that, so an answer that is not held still fails it.
