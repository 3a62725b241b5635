# A restart or takeover cuts some responses (open)

- **Found by** models that reviewed [the checkpoints](connection-checkpoints.md) and [their copies](finishing-responses.md).
- **How it shows.** The connection is closed or reset in mid-response. Most players repeat the request, but a cut segment can stop VLC, mpv and GStreamer.

No fix was tried. The rows say what each would take.

| Response | Cut by | Cause |
|---|---|---|
| With a CBC suite | Both | It stays with `crypto/tls`, which exports no state. Its records have random IVs, which a checkpoint would have to hold. To refuse those suites would lock out the clients that have no other. |
| With several ranges | Both | A checkpoint names one range of one file. |
| Without a stated length | Both | Its bytes are unknown when it begins. Only a reload that is held during an encoder's outage has none, and its players retry. |
| A playlist of over 1 MiB | Both | Its text would have to be copied for each request. |
| A playlist of over 3 kB | A takeover | A copy has at most 4 kB, which bounds the memory and traffic between edges. |
| To a client without SACK | A takeover | A successor learns from SACK which bytes the client lacks. |
| Whose two copies are lost | A takeover | No machine has its keys. More copies only raise that number. |

A restart also closes tunnels, whose native viewers attach again, and all connections if no process listens within 3 s.

- **Tests.** `TestEveryResponseHasACheckpoint` and `TestTakeoverFinishesEveryResponse` expect these cases to fail, beside ordinary responses that pass. The first shows the missing checkpoint, and not a player's stop.
