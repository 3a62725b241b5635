# A lowered DASH viewer failed after its edge's restart

**Found by** a model that tested the stock players independently.

**Symptom.** Shaka Player stopped with a decoding error when the supervisor replaced the process of an edge that had lowered it, and the edge then had room.

**Cause.** A substitute comes with its own initialization section, which the player keeps, so every later segment must have one too. A new session assumes that after a move. A restored one did not, and the checkpoint has no such flag.

**Fix.** Every restored session assumes it. A flag in the checkpoint could be older than the substitute.

**Cost.** After a restart or takeover, a browser's DASH segments have their initialization section and `no-store`, as after a move.

**Tests.** `TestRestoredDASHViewerGetsTheInitSectionOfItsRendition`, and the script `lowered_dash_viewer_fails_after_edge_restart`.
