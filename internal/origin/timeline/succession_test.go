package timeline

import (
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// The encoder has sent EXT-X-ENDLIST, and its publisher is upgraded during the end delay.
func TestEndFollowsNumberedEntriesOfItsPublisher(t *testing.T) {
	log := newTestLog(t)
	log.uploadAt(2*second, log.newCandidate("a1", withSequence(1)))
	log.uploadAt(4*second, log.newCandidate("a2", withSequence(2)))
	log.uploadAt(16*second, log.newCandidate("a3", makeEnd, withAge(12*second+5*millisecond)))
	log.advanceTo(20 * second)
	log.requireLabels("match", "a1 a2 end")
}

// The encoder of b has started after that of a has ended, whatever the ages suggest.
func TestSuccessorFollowsAppendedEnd(t *testing.T) {
	log := newTestLog(t)
	log.uploadAt(2*second, log.newCandidate("a1"))
	log.uploadAt(2*second, log.newCandidate("a2", makeEnd, withAge(0)))
	log.uploadAt(2*second, log.newCandidate("b1", continueSessionA, withAge(second)))
	log.uploadAt(2*second, log.newCandidate("b2", func(entry *upload.Entry) { entry.PublisherID = 'a' }))
	log.advanceTo(10 * second)
	log.requireLabels("match", "a1 end | b1 b2")
}

func TestInputThatRestartsWithItsEncoderLosesNothing(t *testing.T) {
	usePublisherA := func(entry *upload.Entry) { entry.PublisherID = 'a' }
	for _, hasEnded := range []bool{false, true} {
		log := newTestLog(t)
		for run, start := range []time.Duration{0, 18 * second} {
			session := string(rune('a' + run))
			log.uploadAt(start+2*second, log.newCandidate(session+"1", withTimestamp(0), usePublisherA))
			log.uploadAt(start+4*second, log.newCandidate(session+"2", withTimestamp(2*second), usePublisherA))
			if log.uploadAt(start+7*second, log.newCandidate(session+"2", makeIdle)); hasEnded {
				log.uploadAt(start+16*second, log.newCandidate(session+"3", makeEnd, usePublisherA))
			}
		}
		log.requireLabels("match", fmt.Sprintf("a1 a2%[1]s | b1 b2%[1]s", map[bool]string{true: " end"}[hasEnded]))
	}
}

// An encoder has restarted after every second segment during an outage of 60 s.
func TestBacklogWithRestartsIsNotPaced(t *testing.T) {
	const segmentCount = 30
	log := newTestLog(t)
	log.uploadAt(62*second, log.newCandidate("a1", withAge(60*second)))
	for index := range uint64(segmentCount) {
		age := time.Duration(segmentCount-1-index) * 2 * second
		log.uploadAt(62*second, log.newCandidate("a1", withAge(age), func(entry *upload.Entry) {
			entry.Candidate.Session, entry.Candidate.ContinuedSession = 'b'+index/2, 'a'+index/2
			entry.Candidate.Index, entry.Candidate.SpoolDelay = 1+index%2, age
		}))
	}
	log.advanceTo(70 * second)
	if actual := log.Channels["match"].LastSequence; actual != segmentCount+1 {
		t.Errorf("expected %d entries 8 s after the outage, got %d", segmentCount+1, actual)
	}
}

func TestPossibleStandbyWaitsUntilItsPredecessorIsIdle(t *testing.T) {
	for _, isIdle := range []bool{false, true} {
		log := newTestLog(t)
		log.uploadAt(2*second, log.newCandidate("a1"))
		log.uploadAt(4200*millisecond, log.newCandidate("b1", continueSessionA, func(entry *upload.Entry) { entry.Candidate.MayBeStandby = true }))
		if isIdle {
			log.uploadAt(5*second, log.newCandidate("a1", makeIdle))
			log.requireLabels("match", "a1 b1")
		} else {
			log.uploadAt(4700*millisecond, log.newCandidate("a2"))
			log.requireLabels("match", "a1 a2")
		}
	}
}
