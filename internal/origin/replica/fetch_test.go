package replica_test

import (
	"testing"
	"time"
)

func TestFetchForAReaderPassesTheQueueOfASlowReplica(t *testing.T) {
	const lastSequence = 200
	s, a, _, c := startCluster(t)
	c.extraFetchDelay = 20 * time.Second
	for sequence := range uint64(lastSequence) {
		a.saveSequence(sequence + 1)
	}
	digest := newEntry(1, lastSequence).Renditions[0].Digest
	s.requireWithin(time.Second, "the slow replica misses the file", func() bool { return c.process.replica.ExpediteFetch(digest) })
	s.requireWithin(2*c.extraFetchDelay+time.Second, "the file is in the next round of fetches", func() bool { return c.process.replica.HasFile(digest) })
}
