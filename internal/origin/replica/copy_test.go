package replica_test

import (
	"testing"
	"time"
)

func TestLeaderThatCopiesSlowlyHandsOver(t *testing.T) {
	s, a, b, _ := startCluster(t)
	a.extraFetchDelay = 5 * time.Second
	s.requireWithin(1500*time.Millisecond, "the upload is acknowledged", b.startUpload(1))
	b.saveSequence(2)
}

func TestLeaderStaysWhileItsPeerCopiesAsSlowly(t *testing.T) {
	s, a, b, c := startCluster(t)
	term := a.process.replica.GetStatus().Term
	a.extraFetchDelay, c.extraFetchDelay = 2*time.Second, time.Second
	for sequence := range uint64(3) {
		s.requireWithin(3*time.Second, "the upload is acknowledged", b.startUpload(sequence+1))
	}
	if actual := a.process.replica.GetStatus().Term; actual != term {
		t.Errorf("expected term %d, got %d", term, actual)
	}
}
