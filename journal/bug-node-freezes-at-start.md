# A node of a benchmark or test froze for 60 s at its start

**Found by** a failed CI run, and traced by a model that tested the start of nodes independently.

**Symptom.** An edge of `TestPlayerMatrix` logged "starting" and nothing else for 60 s. That happened in 2 of 63,720 starts.

**Cause.** With `--impair-from-stdin`, a goroutine waits in a blocking `read(0)`. If Go 1.26's first collection stops the world while the
runtime's monitor inspects that goroutine, the collector waits until the next timer, and a starting node has none. The CI run had no
goroutine dump, so only its symptoms connect it with this race.

**Fix.** `openNetwork` makes standard input non-blocking, so the goroutine waits in the poller. No other process of the project reads standard input. There is no cost.

**Failed attempt.** A second `os.File` for descriptor 0 made the node exit if its input was non-blocking already, because the poller had that descriptor. The node now reads a duplicate.

**Test.** `TestNodeReadsImpairmentsWithoutABlockingSystemCall` checks the descriptor's mode, because only a hardware breakpoint forces the race.
With that breakpoint, the old code froze within 7 starts, and the new code in none of 30.
