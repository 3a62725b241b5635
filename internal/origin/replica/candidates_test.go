package replica_test

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

const (
	encodedChannelName = "encoded"
	segmentDuration    = 500 * time.Millisecond
)

// encoder is an encoder with its publisher. The Index of a candidate numbers its content, which ends at Index times segmentDuration.
type encoder struct {
	*simulation
	publisherID, session uint64
	hasSharedTimestamps  bool
	spool                []upload.Entry
	known                upload.ChannelStatus
	// The process is down until restartTime, and the uplink until reconnectTime.
	restartTime, reconnectTime time.Duration
	isStopped                  bool
}

// startEncoders gives the machines different clocks, and starts two encoders of one source. stop returns when their spools are empty.
func (s *simulation) startEncoders(seed uint64) (stop func()) {
	s.candidates = &candidateChecker{
		simulation: s, keys: make(map[media.Digest]upload.CandidateKey), published: make(map[entryKey]media.Digest), lastEntries: make(map[media.Digest]publishedEntry),
		acknowledgementTimes: make(map[upload.CandidateKey]time.Duration), shieldStatuses: make(map[string]upload.ChannelStatus),
	}
	for _, machine := range s.machines {
		machine.clockOffset = s.drawDuration(time.Hour)
	}
	var encoders []*encoder
	for index := range uint64(2) {
		e := &encoder{simulation: s, publisherID: index + 1, session: index + 1, hasSharedTimestamps: seed%5 == 0}
		e.scheduleEvent(segmentDuration, e.produceSegment)
		e.retryUpload()
		encoders = append(encoders, e)
	}
	return func() {
		for _, e := range encoders {
			e.isStopped = true
			s.requireWithin(2*time.Minute, "the spool is empty", func() bool { return len(e.spool) == 0 })
		}
	}
}

func (e *encoder) produceSegment() {
	if e.isStopped {
		return
	}
	e.scheduleEvent(segmentDuration, e.produceSegment)
	if e.drawEvent(0.02) {
		e.reconnectTime = e.now + e.drawDuration(15*time.Second)
	}
	if e.drawEvent(0.04) {
		e.session, e.restartTime = e.session+2, e.now+e.drawDuration(8*time.Second)
	}
	if e.now < e.restartTime {
		return
	}
	candidate := upload.Candidate{Session: e.session, Index: uint64(e.now / segmentDuration), HasSharedTimestamps: e.hasSharedTimestamps}
	digest := media.ComputeDigest(fmt.Append(nil, candidate.GetKey()))
	e.candidates.keys[digest] = candidate.GetKey()
	e.spool = append(e.spool, upload.Entry{
		Channel: encodedChannelName, PublisherID: e.publisherID, Duration: segmentDuration, TargetDuration: segmentDuration, Candidate: candidate,
		Renditions: []media.Rendition{{Bitrate: 1, Length: 1, Digest: digest, FirstTimestamp: e.now.Milliseconds(), TimeScale: 1000}},
	})
}

func (e *encoder) retryUpload() {
	if e.uploadOldest(); !e.isStopped || len(e.spool) > 0 {
		e.scheduleEvent(e.drawDuration(segmentDuration), e.retryUpload)
	}
}

func (e *encoder) uploadOldest() {
	target := e.drawMachine().process
	if target == nil || len(e.spool) == 0 || e.now < e.reconnectTime {
		return
	}
	entry := e.spool[0]
	key, age := entry.Candidate.GetKey(), e.now-time.Duration(entry.Candidate.Index)*segmentDuration
	entry.Known, entry.Candidate.MinEndAge, entry.Candidate.MaxEndAge, entry.Candidate.SpoolDelay = e.known, age, age, age
	target.uploadEntry(entry, uploadTimeout, func(result upload.Result) {
		if result.Outcome == upload.Saved && len(e.spool) > 0 && e.spool[0].Candidate.GetKey() == key {
			e.spool, e.known, e.candidates.acknowledgementTimes[key] = e.spool[1:], result.ChannelStatus, e.now
			e.scheduleEvent(0, e.uploadOldest)
		}
	})
}

type entryKey struct {
	channel  string
	sequence uint64
}

type publishedEntry struct {
	entryKey
	time time.Duration
}

// candidateChecker evaluates the invariants of encodedChannelName and of its missed media.
type candidateChecker struct {
	*simulation
	keys                 map[media.Digest]upload.CandidateKey
	published            map[entryKey]media.Digest
	lastEntries          map[media.Digest]publishedEntry
	acknowledgementTimes map[upload.CandidateKey]time.Duration
	shieldStatuses       map[string]upload.ChannelStatus
}

func (c *candidateChecker) checkPublishedEntry(p *process, entry *media.Entry) {
	c.shieldStatuses[entry.Channel] = c.shieldStatuses[entry.Channel].SelectLater(upload.ChannelStatus{LastSequence: entry.Sequence, End: entry.GetEnd(), SavedAt: entry.SavedAt})
	key, digest, lossTime := entryKey{entry.Channel, entry.Sequence}, getDigest(entry.Renditions), c.checker.lastLossTime
	previousKey := entryKey{entry.Channel, entry.Sequence - 1}
	previous := c.published[previousKey]
	// The candidate of a lost entry can be published again under another key.
	isPreviousSafe := c.lastEntries[previous].entryKey == previousKey && c.lastEntries[previous].time > lossTime
	switch earlier, isRepeated := c.published[key]; {
	case entry.HasGap():
		if !entry.IsEnd && lossTime == 0 {
			c.checker.reportViolation("durability: replica %d published %v as lost", p.id, key)
		}
	case isRepeated:
		if earlier != digest {
			c.checker.reportViolation("agreement: replica %d published a second version of %v", p.id, key)
		}
	case c.lastEntries[digest].time > lossTime && !c.isExpiredMissedMedia(p, digest, key):
		c.checker.reportViolation("selection: candidate %v is both %v and %v", c.keys[digest], c.lastEntries[digest].entryKey, key)
	case entry.Channel == encodedChannelName && c.keys[digest].Index <= c.keys[previous].Index && isPreviousSafe:
		c.checker.reportViolation("selection: candidate %v follows %v", c.keys[digest], c.keys[previous])
	default:
		c.published[key], c.lastEntries[digest] = digest, publishedEntry{key, c.now}
	}
}

// isExpiredMissedMedia reports whether key repeats missed media that has expired at p. A loss makes the held candidates missed, and forgets
// their sessions. Their entries alone then identify a repeated upload, so one that comes after the retention is saved again.
func (c *candidateChecker) isExpiredMissedMedia(p *process, digest media.Digest, key entryKey) bool {
	earlier, precedesLoss := c.lastEntries[digest], time.Duration(c.keys[digest].Index)*segmentDuration <= c.checker.lastLossTime
	return precedesLoss && key.channel != encodedChannelName && earlier.channel == key.channel &&
		earlier.sequence < p.replica.GetTimelines().Channels[key.channel].GetFirstSequence()
}

// countConvergedFiles returns the number of files that m has for the encoders, and whether it has all of them and the final state. c may be nil.
func (c *candidateChecker) countConvergedFiles(m *machine) (count int, hasConverged bool) {
	if c == nil {
		return 0, true
	}
	state := m.process.replica.GetTimelines()
	if selected := state.Selections[encodedChannelName]; selected != nil && len(selected.Held) > 0 || !reflect.DeepEqual(state.Selections, c.machines[0].process.replica.GetTimelines().Selections) {
		return 0, false
	}
	segments := state.ListSegments()
	for index, segment := range segments {
		isIntact, isPresent := m.disk.files[segment.Digest]
		switch _, isCandidate := c.keys[segment.Digest]; {
		case !isCandidate || slices.Contains(segments[:index], segment):
		case !isIntact && (c.checker.lastLossTime == 0 || !m.process.replica.IsFileLost(segment.Digest)):
			return 0, false
		case isPresent:
			count++
		}
	}
	return count, true
}

// checkCompleteness requires the content of every candidate that was acknowledged after the last accepted loss.
func (c *candidateChecker) checkCompleteness(counts map[string]int) {
	isPublished := make(map[uint64]bool)
	for key, digest := range c.published {
		isPublished[c.keys[digest].Index] = true
		counts["entry of "+key.channel]++
	}
	for key, acknowledgementTime := range c.acknowledgementTimes {
		if counts["candidate"]++; acknowledgementTime > c.checker.lastLossTime && !isPublished[key.Index] {
			c.checker.reportViolation("durability: the content of the acknowledged candidate %v is in no entry", key)
		}
	}
}
