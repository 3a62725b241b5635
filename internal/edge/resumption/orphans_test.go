package resumption

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/system/supervision"
	"github.com/bolero-sports/spillway/internal/system/tcprepair"
)

func TestClientWithoutSACKIsResetUnlessItHasTheWholeResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, owner := startRegion(t)
		v := newViewer(owner, 1, 0)
		v.log.parameters.Options = 0
		v.sendResponse(t, len(testFile))
		for offset, expected := range map[int]error{30_000: errReset, len(v.sealed): nil} {
			if _, err := v.takeOver(r.getMachine("first"), offset, 0); !errors.Is(err, expected) {
				t.Errorf("at offset %d of %d: got %v, expected %v", offset, len(v.sealed), err, expected)
			}
		}
	})
}

func TestOrphansStartABoundedNumberOfRepairs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, owner := startRegion(t)
		v, successor := newViewer(owner, 1, 0), r.getMachine("first")
		v.sendResponse(t, len(testFile))
		var fetchCount atomic.Int64
		successor.options.SendVerdict, successor.options.OpenFile = func(*supervision.Verdict) {}, func(name string) ([]byte, error) {
			fetchCount.Add(1)
			<-t.Context().Done()
			return openTestFile(name)
		}
		for range 2 * maxRepairCount {
			successor.HandleOrphan(&supervision.Orphan{Segment: tcprepair.Segment{Server: serviceAddress, Client: v.address, Acknowledgment: 5000, HoleLength: 1}})
		}
		if time.Sleep(time.Second); fetchCount.Load() != maxRepairCount {
			t.Errorf("%d repairs run, expected %d", fetchCount.Load(), maxRepairCount)
		}
	})
}

func TestOrphansStartABoundedNumberOfLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := startRegion(t)
		successor := r.getMachine("first")
		var lookupCount atomic.Int64
		successor.options.SendVerdict = func(*supervision.Verdict) {}
		r.transport.SetHandler("second", http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			lookupCount.Add(1)
			<-request.Context().Done()
		}))
		for range 2 * maxLookupCount {
			successor.HandleOrphan(&supervision.Orphan{Segment: tcprepair.Segment{Server: serviceAddress}, Replicas: []string{"second"}})
			time.Sleep(batchDelay + time.Millisecond)
		}
		if lookupCount.Load() != maxLookupCount {
			t.Errorf("%d lookups run, expected %d", lookupCount.Load(), maxLookupCount)
		}
	})
}
