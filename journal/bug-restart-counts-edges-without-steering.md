# `restart` counted edges on which no viewer could be placed

- **Found by** a model that tested the operator's tools independently.
- **How it showed.** The only other edge was in a region whose steering node was down. `restart` stopped the edge and exited with 0, and joins were refused for 10 s.
- **Cause.** The check asked only the edges for their room.
- **Fix.** An edge of another region counts only if a steering node responds there, and the target's steering nodes list that region. The command waits up to 15 s for that, because a summary can date from the restart of the previous edge.
- **Cost.** Such a refusal takes 15 s.
- **Test.** `TestRestartCountsOnlyEdgesOnWhichSteeringCanPlaceViewers`
