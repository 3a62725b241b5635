package replica_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/origin/timeline"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// rehearsalID is even, and so is the ID of no simulated log.
const rehearsalID = 100

// witnessInjector gives spools and shields ends that are stale, or from a rehearsal. It draws from a source of its own.
type witnessInjector struct {
	*faultInjector
	source *rand.Rand
	// spoolEnds and shieldEnds hold earlier ends of the current log.
	spoolEnds, shieldEnds []upload.ChannelStatus
	// isFirstEntrySafe is set once no restore can remove the channel's first entry.
	isFirstEntrySafe bool
}

func startWitnessFaults(injector *faultInjector, seed uint64) {
	w := &witnessInjector{faultInjector: injector, source: rand.New(rand.NewPCG(seed, 2))}
	if w.source.IntN(2) == 0 {
		// The channel continues the rehearsal's numbering.
		for _, publisher := range w.publishers {
			publisher.known.TimelineID = rehearsalID
		}
	}
	w.injectEnd()
}

func (w *witnessInjector) injectEnd() {
	publisher := w.publishers[w.source.IntN(len(w.publishers))]
	w.spoolEnds, w.shieldEnds = append(w.spoolEnds, publisher.known), append(w.shieldEnds, w.checker.shieldStatus)
	if !w.isFirstEntrySafe && w.hasSavedEverywhere() {
		w.scheduleFault(5*time.Second, func() { w.isFirstEntrySafe = w.isFirstEntrySafe || w.checker.lastLosableSequence == 0 })
	}
	name := []string{"stale spool", "foreign spool", "stale shield", "foreign shield"}[w.source.IntN(4)]
	switch w.counts[name]++; name {
	case "stale spool":
		publisher.known = w.spoolEnds[w.source.IntN(len(w.spoolEnds))]
	case "foreign spool":
		publisher.known = w.drawForeignEnd()
	case "stale shield":
		w.otherShields = append(w.otherShields, w.shieldEnds[w.source.IntN(len(w.shieldEnds))])
	default:
		w.otherShields = append(w.otherShields, w.drawForeignEnd())
	}
	w.scheduleFault(time.Duration(w.source.Int64N(int64(3*time.Second))), w.injectEnd)
}

// drawForeignEnd is ahead of the channel only if that keeps an entry, since one without entries rightly continues any numbering.
func (w *witnessInjector) drawForeignEnd() upload.ChannelStatus {
	lastSequence := uint64(len(w.checker.visible))
	if w.isFirstEntrySafe && w.conditions.retention == time.Hour {
		lastSequence += []uint64{1, 30, 100_000}[w.source.IntN(3)]
	}
	return upload.ChannelStatus{LastSequence: lastSequence, End: time.Duration(lastSequence) * uploadInterval, TimelineID: rehearsalID}
}

// The shield has an end from before a restore that no replica heard of.
func TestLaterElectionIgnoresTheShieldsEndFromAReplicasStart(t *testing.T) {
	s, a, b, _ := startCluster(t)
	a.saveSequence(1)
	s.otherShields = []upload.ChannelStatus{{LastSequence: 50}}
	b.crashProcess()
	b.startProcess()
	s.requireWithin(time.Second, "the replica is ready", b.isReady)
	s.otherShields = nil
	a.saveSequence(2)
	a.crashProcess()
	s.runFor(time.Second)
	b.saveSequence(3)
}

func TestReplicasOfOlderFormatsAreNoPartOfAQuorum(t *testing.T) {
	s, a, _, _ := startCluster(t)
	s.tamperMessage = func(message *replica.Message) *replica.Message {
		if message.To == a.id {
			message.Report.CommandVersion = timeline.CandidateCommandVersion - 1
		} else if message.From != a.id {
			return nil
		}
		return message
	}
	isAcknowledged := a.startUpload(1)
	if s.runFor(5 * time.Second); isAcknowledged() {
		t.Error("expected no acknowledgement without a compatible peer")
	}
}
