package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// sufficientCopyCount ends the search for a segment's copies after the run.
	sufficientCopyCount = 2
	// recoveryTimeout applies to the time in which no replica recovers a segment.
	recoveryTimeout = 10 * time.Second
)

// copyInspector looks for the acknowledged segments in the data directories of this machine's origin replicas.
type copyInspector struct {
	run      *run
	replicas []int
	// isInspected is set for a sequence number by its first acknowledgement.
	isInspected  map[sequenceKey]bool
	segments     []acknowledgedSegment
	copies       history.Copies
	invalidation sync.Once
}

type sequenceKey struct {
	channel  string
	sequence uint64
}

type acknowledgedSegment struct {
	// missing is the record of one absent copy.
	missing   history.MissingCopy
	rendition media.Rendition
}

func newCopyInspector(r *run) *copyInspector {
	replicas := slices.DeleteFunc(r.Scenario.ListNodes(scenario.RoleOrigin, scenario.Any), func(node int) bool {
		return !slices.Contains(r.cluster.LocalNodes, node)
	})
	return &copyInspector{run: r, replicas: replicas, isInspected: map[sequenceKey]bool{}}
}

// inspectAcknowledgement must be called without delay: a copy that appears after the acknowledgement does not count.
func (i *copyInspector) inspectAcknowledgement(event publisher.Event) {
	key := sequenceKey{event.Channel, event.Sequence}
	channel := slices.IndexFunc(i.run.Scenario.Channels, func(channel scenario.Channel) bool { return channel.Name == event.Channel })
	if len(i.replicas) == 0 || event.Type != publisher.EventAcknowledged || channel < 0 || i.isInspected[key] {
		return
	}
	i.isInspected[key] = true
	i.copies.InspectedCount += int64(len(i.replicas))
	for index, rendition := range event.ListSegments() {
		if rendition.IsGap() {
			continue
		}
		missing := history.MissingCopy{Channel: channel, Sequence: event.Sequence, Rendition: index, AcknowledgedAt: event.Time.Sub(i.run.start)}
		i.segments = append(i.segments, acknowledgedSegment{missing, rendition})
		for _, replica := range i.replicas {
			if i.isMissing(i.run.cluster.HasSyncedCopy(replica, rendition)) {
				i.copies.Missing = append(i.copies.Missing, missing)
			}
		}
	}
}

// isMissing takes the result of an inspection. One that has failed proves nothing, and makes the run invalid.
func (i *copyInspector) isMissing(hasCopy bool, err error) bool {
	if err != nil {
		i.invalidation.Do(func() {
			i.run.invalidateRun("durability is unchecked for some segments, because a copy could not be inspected: %v", err)
		})
	}
	return !hasCopy && err == nil
}

// inspectRecovery waits while running replicas recover segments that have too few copies, and records the findings.
func (i *copyInspector) inspectRecovery(ctx context.Context) error {
	isExpired := func(missing history.MissingCopy) bool {
		return !i.run.generator.IsInReplayWindow(missing.Channel, missing.Sequence)
	}
	i.copies.Missing = slices.DeleteFunc(i.copies.Missing, isExpired)
	lastProgressTime := time.Now()
	for _, segment := range i.segments {
		if isExpired(segment.missing) {
			continue
		}
		missingCount, canRecover := i.countMissingCopies(segment.rendition)
		for canRecover && time.Since(lastProgressTime) < recoveryTimeout {
			if err := wait.Sleep(ctx, readBackRetryInterval); err != nil {
				return err
			}
			missingCount, canRecover = i.countMissingCopies(segment.rendition)
		}
		if !canRecover {
			lastProgressTime = time.Now()
		}
		segment.missing.IsAfterRecovery = true
		i.copies.Missing = append(i.copies.Missing, slices.Repeat([]history.MissingCopy{segment.missing}, missingCount)...)
	}
	i.run.generator.RecordCopies(i.copies)
	return nil
}

// countMissingCopies returns 0 once it has found enough copies. canRecover is set if a running replica lacks one.
func (i *copyInspector) countMissingCopies(segment media.Rendition) (missingCount int, canRecover bool) {
	for index, replica := range i.replicas {
		if i.isMissing(i.run.cluster.HasIntactCopy(replica, segment)) {
			missingCount++
			canRecover = canRecover || i.run.cluster.GetProcessID(replica) != 0
		} else if index+1-missingCount == sufficientCopyCount {
			return 0, false
		}
	}
	return missingCount, canRecover
}
