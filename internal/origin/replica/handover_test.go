package replica_test

import (
	"testing"
	"time"
)

// With an upload, the leader would also hand over because it copies the file slowly.
func TestFaultyLeaderHandsOverWithoutAnUpload(t *testing.T) {
	for name, testCase := range map[string]struct {
		injectFault func(leader *machine)
		timeout     time.Duration
	}{
		"stalled disk": {func(leader *machine) { leader.diskResumeTime = leader.now + time.Hour }, 1100 * time.Millisecond},
		"lossy link":   {func(leader *machine) { leader.isLinkLossy = true }, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s, a, b, c := startCluster(t)
			testCase.injectFault(a)
			s.requireWithin(testCase.timeout, "a peer leads", func() bool {
				return b.process.replica.GetStatus().IsLeader || c.process.replica.GetStatus().IsLeader
			})
		})
	}
}
