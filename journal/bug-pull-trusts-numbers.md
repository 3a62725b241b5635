# A pull trusted the origin's sequence numbers

- **Found by** models that tested ingest independently, tried other operators' published faults, and read `net/http`.
- **Symptoms.**

  | Trigger | Result |
  |---|---|
  | One playlist that is four segments old | One rendition repeated 500 pictures, and the others got 22 s of filler. |
  | The encoder restarts after three segments, or while the publisher is down | The old initialization section stayed, and 650 of 650 pictures were absent or damaged. |
  | Three segments leave the playlists during an outage | Ingest saw a restart, and shifted all later timestamps by 4 s. |
  | Each session numbers from 1, or a sliding playlist keeps its number | The channel stopped without an error. |
  | Two servers with different numbers | 570 s were saved for 32 s of media. |
  | The primary of a redundant stream fails | The channel stopped, or the backup was a second rendition. |
  | An HTTP/2 connection falls silent | The channel was off air for 209 s. |

- **Cause.** A track kept only its next number, and took a playlist up to three behind for a cache's and any other for a restart. Ingest then guessed again from the translated playlist.
  The transport sent no pings, so it reused a dead connection.
- **Fix.** A track keeps and saves a history of digests, timestamps and dates (`pull/history.go`), and gives ingest its own numbers. `pull/locate.go` compares a playlist with that history.
  A restart needs a stall, so that no single answer can cause one, and gets a new local directory, which ingest takes as the decision. HTTP/2 is pinged after 2 s of silence.
- **Options.**
  - Fetching the previous segment again for every new one would need no trust in names, but doubles the download. Names are trusted while one URL is on time, and each segment's timestamp checks them.
  - Timestamps alone cannot show a restart: ffmpeg begins at the same timestamp and number each time. Bytes alone cannot either: a backup encoder has other bytes for the same time. A restarted encoder reaches the time late, which tells the two apart.
  - Tracks cannot decide alone. Silence or a test tone has the same bytes after a restart, so the audio would stay in the old session. A stalled track follows another's restart.
  - A first version moved each track to the backup at its first failed request, and kept the initialization section of an equal path. An independent tester's two encoders then gave damaged pictures, or audio that no longer fitted the video. Tracks now move after a stall, and together.
  - A second version still let each track choose its server, and refuse to return to one that it had left. A model that tested the change independently found that a pull which started before its encoders took
    video and audio from different servers (4 and 6 of 8 channels), and that an audio playlist which failed for the first 3 s left the audio in the old session. Both had no sound until the end.
    A third version gave the pull one server, which any stalled track could change. [Its replacement](bug-pull-server-selection.md) decides in one place.
  - The same tester lost 2 to 4 s of audio in a move, because each track restarted at its own position, and a segment of a backlog, which was skipped before the stall. All tracks now restart at one boundary, and a skip waits for a possible move.
  - With its own numbers, the pull must state the IV of AES-128, which defaults to the origin's number.
- **Cost.** One synced file of at most 25 KB for each segment of each track. A restart is noticed no earlier than 1.5 target durations after the last segment.
- **Limit.** Without dates, an encoder that repeats the bytes of the last minute looks like a lagging server, unless the pull sees its first short playlists. The pull then waits until that passes its position.
- **Tests.** `pull_content_test.go` and `pull_servers_test.go`. The silent connection is in `pull/client_test.go`.
