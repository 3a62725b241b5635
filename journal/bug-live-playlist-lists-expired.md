# A live playlist listed expired segments

**Found by** a model that tested the origin independently.

**Symptom.** A broadcast began after the previous one had crashed and expired. 5 of the 6 listed segments gave 404.

**Cause.** A window keeps its newest entries for ever, and only an end bounded the live playlist.

**Fix.** Edges and steering nodes omit the entries that were saved more than the retention before the newest.

**Cost.** None known.

**Test.** `TestLivePlaylistOmitsEntriesFromBeforeTheRetention`.
