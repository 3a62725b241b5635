package edge

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// Of the polls of one region that become overdue within inquiryWindow, only the first maxInquiryCount ask witnesses.
// Each concurrent request to a witness would otherwise cost both edges a TLS handshake (journal/dead-peer-polling.md).
const (
	inquiryWindow   = 100 * time.Millisecond
	maxInquiryCount = 4
)

// inquiryTable lets the polls of a silent region share their witnesses. The zero value is ready for use.
type inquiryTable struct {
	// neighborChecks merges the calls of hasAnsweringNeighbor by region.
	neighborChecks singleflight.Group

	mutex  sync.Mutex
	groups map[string]*inquiryGroup
}

// inquiryGroup is the overdue polls of one region within inquiryWindow. The table's mutex guards it until done is closed.
type inquiryGroup struct {
	memberCount, resultCount int
	// done is closed after maxInquiryCount results, or as soon as a witness has reached an edge.
	done           chan struct{}
	hasReachedEdge bool
	hasAnswer      bool
}

// inquiryResult is what the witnesses know of a silent edge.
type inquiryResult struct {
	// reply is nil unless a witness has reached the edge.
	reply *witnessReply
	// hasAnswer is set if any witness has answered, which shows that this edge's link works.
	hasAnswer bool
}

// runInquiry returns the result of askWitnesses. It omits the call if the witnesses have just failed to reach maxInquiryCount other edges of region, and have reached none.
func (t *inquiryTable) runInquiry(ctx context.Context, region string, askWitnesses func() inquiryResult) inquiryResult {
	group, isLeader := t.joinGroup(region)
	if isLeader {
		result := askWitnesses()
		t.recordResult(group, result)
		return result
	}
	select {
	case <-group.done:
	case <-ctx.Done():
		return inquiryResult{}
	}
	if group.hasReachedEdge {
		return askWitnesses()
	}
	return inquiryResult{hasAnswer: group.hasAnswer}
}

func (t *inquiryTable) joinGroup(region string) (group *inquiryGroup, isLeader bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if group = t.groups[region]; group == nil {
		if group = (&inquiryGroup{done: make(chan struct{})}); t.groups == nil {
			t.groups = map[string]*inquiryGroup{}
		}
		t.groups[region] = group
		time.AfterFunc(inquiryWindow, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			delete(t.groups, region)
		})
	}
	group.memberCount++
	return group, group.memberCount <= maxInquiryCount
}

func (t *inquiryTable) recordResult(group *inquiryGroup, result inquiryResult) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if group.hasReachedEdge {
		return
	}
	group.hasReachedEdge, group.hasAnswer = result.reply != nil, group.hasAnswer || result.hasAnswer
	if group.resultCount++; group.hasReachedEdge || group.resultCount == maxInquiryCount {
		close(group.done)
	}
}

func (r *witnessReply) hasReachedEdge() bool {
	return r.err == nil && r.status.Reason != wire.ReasonFailover
}
