# What an HLS request costs in the handler

## The problem

A real request took about 240 µs of an edge's CPU time, and no cause had over 18% of that. The HLS handler had about 60 to 70 µs, and made most of the garbage.
Nearly all of its work was the same for every request of a viewer, or for every viewer of a channel.

## Method

One edge on two cores, with a supervisor, served 1,500 modelled players with separate audio: 3,340 requests a second, of which 45% were playlists, 45% segments and 11% steering
manifests. `perf record -e cpu-clock -F 5000` ran for 12 s. Each sample in the handler belongs to one row, so a row shows its own change alone. The players checked every
segment's digest. Three builds alternated three times, on a shared machine whose speed varied by a fifth. Cells are µs per request of any kind.

| Row | Change | Before (182b8b98) | With the first six (15388bd3) | With manifests too (f4c9dfcd) |
|---|---|---|---|---|
| Ticket and finding the session | Cached by the ticket's text | 9.2, 11.2, 9.5 | 1.8, 2.5, 1.9 | 2.0, 2.1, 1.8 |
| Routing and the path | A path that the mux has routed once bypasses it | 5.3, 6.0, 5.5 | 0.6, 0.7, 0.6 | 0.7, 0.7, 0.6 |
| Timeouts and limiters | The timer starts only when a request waits | 5.0, 6.2, 5.3 | 0.7, 0.7, 0.8 | 0.5, 0.7, 0.6 |
| Playlists | One live window for each state of a channel; cached queries | 11.5, 12.2, 11.0 | 5.6, 6.9, 6.0 | 6.5, 6.8, 6.6 |
| Segments | Cached position, name and header | 4.7, 5.0, 4.4 | 2.0, 2.6, 2.1 | 2.3, 2.5, 2.4 |
| Session, and saving it | Pooled request; listings on demand; fewer tables | 16.4, 18.9, 16.0 | 11.1, 12.5, 10.8 | 11.9, 12.1, 11.6 |
| Manifests | The body is reused, and a held request wakes once | 6.5, 7.7, 6.7 | 5.3, 6.9, 5.9 | 2.8, 2.7, 2.5 |
| The sweep of sessions | None | 2.4, 3.3, 2.6 | 1.9, 2.2, 1.9 | 2.2, 2.1, 1.9 |
| **The handler** | | **61, 71, 61** | **29, 35, 30** | **29, 30, 28** |
| The write, as a measure of the machine | None | 46, 54, 46 | 41, 48, 43 | 45, 46, 43 |
| Garbage collection | | 13.0, 15.6, 10.8 | 6.5, 7.0, 7.7 | 5.7, 7.5, 7.2 |
| The process | | 213, 250, 213 | 158, 191, 166 | 172, 179, 167 |

## Decisions

- **The caches hold results, not rules.** The mux routes a path first, and only then is it remembered. A ticket is opened as if it were a minute later: if it is valid then, it is
  valid until then. The first version did not cache a ticket in its last minute and opened it twice, which would have slowed a whole audience with one `session_exp` together.
- **A manifest is keyed by all that it depends on.** The edge still makes every decision at each request, and compares the results with those of the cached body.
- **The poller tests the held manifests.** A request woke at each of five polls. Now the poller runs its condition, which costs 0.4 µs per request.
- **Tickets are in a `sync.Map`**, and the other caches in a table of fixed size with two slots for a key. That table would save about two cache misses, but with 20,000 tickets in
  65,536 slots an eighth would evict each other, by calculation.
- **The ledger is read without its lock** while every viewer gets its demand. A property test compares that with the full grant.

Two locks of the whole edge remain on a request's path: the segment cache's and that of the audience's figures. With the handler alone on 5 cores, without sockets, it answered
650,000 to 730,000 playlists and 790,000 to 900,000 segments a second, about four times the rate of one core. Waits for locks were under 1% of the time.

## The CPU's model

The estimator counted a request as a quarter of a connection. With costs of 75 and 800 µs in its simulation, a burst of connections for 5 s then looked like a loss of capacity:
it shed 10% of the viewers at a load of 60 and 70%, and 28% at 80%. At a tenth it still shed 10% at 80%, and at 0.09, just under the ratio of those costs, nobody. So a connection that costs more than the model assumes makes a busy edge shed in a long burst. The simulation now has those costs, and a ladder at 0.4 of its former rates.

## What failed, or was left

- **A larger share of the CPU time for admitted viewers' handshakes.** We guessed that with three times the viewers per core, 10% would be too little after a publisher's pause.
  With 3,000 players and a fifth of the core taken, 143 and 797 waited over 5 s at 10%, and 1,069 and 1,872 at 35%, where 16 and 311 stopped. The last run had shed viewers before its pause.
- **Fewer manifests.** A longer hold would halve them, but Shaka Player aborts after 2.5 s. For other players it would delay the time at which the edge learns of a pathway that the
  player has chosen by itself, and so a later failover. Not built.
- **Not encoding an unchanged session.** Each request changes its latest playlist or segment, so there is none.

## What stands in the way

The aim was 15 µs, and the handler has about 28. With warm caches the same request takes 5 µs, so the rest is cache misses: a viewer returns every half second, and its ticket, session,
admission, player model and listings lie in separate allocations. No function has over 1 µs of its own time. The largest parts are the saved session with 2.5 µs, the sweep with 2, the
ticket's lookup with 1.5, and the clock with 1. More would need one compact record per viewer in place of those five.
