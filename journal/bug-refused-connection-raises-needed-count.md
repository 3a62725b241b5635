# A refused connection gave its address one more needed connection

**Found by** repeating `TestFloodFromOneAddressDoesNotBlockAnother`, which failed in 20 of 1,500 runs with `-race` on busy cores.

**Symptom.** A third connection of the flooding address passed as a needed one, before the first of another address.

**Cause.** A full listener takes the oldest surplus connection from its queue, and closes it after releasing the mutex. In between it counted as active.
If another connection of the address passed its gate just then, `peakCount` included the refused one, and the next of the flood counted as its replacement.

**Fix.** The refused connection leaves the counts under the same lock that takes it from the queue. No cost.

**Tests.** `TestRefusedConnectionDoesNotRaiseTheNeededCount` fails every time without the fix. The first test is unchanged, and passed 1,500 times.
