# The steering manifest kept a player on a full edge

**Found by** a model that tested stock HLS players independently.

**Symptom.** After a fault of its primary, video.js took the full backup and froze, beside empty edges.

**Cause.** The manifest ranked a full edge like an empty one. A refused viewer has no session, so its edge never reported that it should move.

**Fix.** An edge reports the viewers that it has refused in the last 5 s as moves, and a manifest ranks full edges after those with room.

**Cost.** A refused player that cannot move asks for a manifest every 3 s instead of every 10.

**Tests.** `TestPlayerLeavesAFullBackupThatRefusesIt`.
