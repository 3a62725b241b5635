# An edge that was saturated by handshakes offered room, and then shed the viewers that it got

A model found this while it measured a surge on half a core: 1,200 viewers played, and 4,800 more joined within 15 s.

**Symptom.** In two of three runs, 15 and 723 newcomers stopped for good after their start. The 1,200 were unharmed.

**Cause.** The edge learns that it has only half a core from intervals without an idle moment. Between two handshakes it finds such moments, so it reported 48% for up to 6 s while it used all that it could get.
Its queue of handshakes grew to 7 s. It admits whom steering has started, and then had to shed them. Only a garbage collection that happened to fall into the surge showed the shortage sooner.

**Fix.** The edge offers no room once first connections have waited over 1 s for half a second. In two runs that alternated with the former version, no viewer stopped.
We did not count such a queue as saturation, because on many cores the gate can be the limit, and the estimate would then refuse moved viewers.

**Cost.** If all edges have such a queue, as in a flood of connections, steering refuses joins that would have started after over 1 s.

**Test.** `TestStandingQueueOfConnectionsEndsTheOfferOfRoom`.

## What remains

On a starved core, a collection takes nearly all of the edge's time, because the runtime gives it a quarter of the wall time. With 22% of a core for a load of 36%, one stopped the requests for 1 s just as the edge shed viewers.
344 of 6,000 then waited over 5 s, and 7 stopped. With 28% for a load of 32%, none did. To defer collections while the edge is behind is the next thing to try.

## The weight of a request

With `requestWork` at 180 kbit, the rate that an HLS viewer keeps above its floor is the least one, 100 kbit/s, instead of 167. So the model's ladder in `work_test.go` had to end below that to stay unlowered.
That is intended: beside cheaper requests, a rendition of 170 kbit/s is a third of a viewer's work. In the profiles of a takeover, a connection costs 7 to 8 requests, so the model's 11 has a margin on the side that sheds nobody.
