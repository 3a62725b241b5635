# A moved replay counts as stalled

**Found by** a model that tested the operator's tools independently. In a drain with HLS replays 26 s behind live, `status` warned of 67% stalled time, although no buffer fell below 2 s.

**Cause.** An edge takes the lag of a player that arrives from another edge for a stall. That holds only for live players.

**Fix.** A session whose latest playlist is a replay's gets no such stall. **Cost:** a real stall of such a replay during its move is not inferred.

**Open.** A player whose first request to the new edge is for a segment still counts, because only a playlist's URL shows a replay (`moved_replay_of_ended_stream_counts_as_stalled`).

**Test.** `TestLagOfMovedPlayerCountsAsStallOnlyIfItIsLive`. The first case now gives no warning.

**Superseded** by [a later change](presentation-model.md), which fixes what is called open above.
