package replica_test

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/origin/timeline"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

const channelName = "match"

// checker evaluates the invariants from what replicas send, publish and leave on their disks.
type checker struct {
	*simulation
	violation error
	// visible holds every sequence number that any replica has published, from 1 on.
	visible                  []visibleEntry
	visibleDigests           map[media.Digest]uint64
	saveTimes                map[media.Digest]time.Duration
	lastAcknowledgedSequence uint64
	// shieldStatus is the latest end of the channel that was published.
	shieldStatus upload.ChannelStatus
	// lastLosableSequence is the end of visible when an operator last accepted a loss, and lostCount counts the gaps.
	lastLosableSequence uint64
	lastLossTime        time.Duration
	lostCount           int
	leaderByTerm        map[uint64]*process
	votes               map[ballot]uint64
	// The last fields show how often a run reaches the rules of suspension.
	lastSuspendedID                    uint64
	suspensionCount, pairRecoveryCount int
}

type visibleEntry struct {
	digest media.Digest
	time   time.Duration
	isLost bool
}

// ballot identifies the one vote that a replica has in a term.
type ballot struct{ voterID, term uint64 }

type read struct{ id, minSequence uint64 }

func newChecker(s *simulation) *checker {
	return &checker{
		simulation: s, visibleDigests: make(map[media.Digest]uint64), leaderByTerm: make(map[uint64]*process),
		votes: make(map[ballot]uint64), saveTimes: make(map[media.Digest]time.Duration),
	}
}

func getDigest(renditions []media.Rendition) media.Digest { return renditions[0].Digest }

func (c *checker) reportViolation(format string, arguments ...any) {
	if c.violation == nil {
		c.violation = fmt.Errorf("at %s: %s", c.now, fmt.Sprintf(format, arguments...))
	}
}

// allowLoss lets the entries so far become gaps. Their sequence numbers still must not name other segments.
func (c *checker) allowLoss() { c.lastLosableSequence, c.lastLossTime = uint64(len(c.visible)), c.now }

// allowTermReuse follows the loss of every disk that knew the latest terms.
func (c *checker) allowTermReuse() {
	clear(c.votes)
	clear(c.leaderByTerm)
}

func (c *checker) checkPublishedEntry(p *process, entry *media.Entry) {
	digest := getDigest(entry.Renditions)
	if c.saveTimes[digest] = cmp.Or(c.saveTimes[digest], c.now); p.isCutOffFromClients {
		p.withheldEntries = append(p.withheldEntries, entry)
		return
	}
	if entry.Channel != channelName {
		c.candidates.checkPublishedEntry(p, entry)
		return
	}
	c.shieldStatus = c.shieldStatus.SelectLater(upload.ChannelStatus{LastSequence: entry.Sequence, End: entry.GetEnd(), SavedAt: entry.SavedAt})
	switch {
	case entry.HasGap() && entry.Sequence > c.lastLosableSequence:
		c.reportViolation("durability: replica %d published sequence %d as lost", p.id, entry.Sequence)
	case entry.HasGap():
		if !c.visible[entry.Sequence-1].isLost {
			c.visible[entry.Sequence-1].isLost = true
			c.lostCount++
		}
	case entry.Sequence == uint64(len(c.visible))+1:
		c.visible = append(c.visible, visibleEntry{digest: digest, time: c.saveTimes[digest]})
		c.visibleDigests[digest] = entry.Sequence
	case entry.Sequence > uint64(len(c.visible)):
		c.reportViolation("agreement: replica %d skipped to sequence %d", p.id, entry.Sequence)
	case c.visible[entry.Sequence-1].digest != digest:
		c.reportViolation("agreement: replica %d published a second version of sequence %d", p.id, entry.Sequence)
	}
}

// checkAcknowledgement requires two disks with the entry and its file. A disk that was lost during the upload counts.
func (c *checker) checkAcknowledgement(entry upload.Entry, startTime time.Duration) {
	digest := getDigest(entry.Renditions)
	if c.visibleDigests[digest] != entry.Sequence {
		c.reportViolation("agreement: sequence %d was acknowledged with other bytes than were published", entry.Sequence)
	}
	copyCount := 0
	for _, machine := range c.machines {
		_, hasFile := machine.disk.files[digest]
		if machine.lastDiskLoss >= startTime || hasFile && hasUpload(machine.disk.records, entry, digest) {
			copyCount++
		}
	}
	if copyCount < 2 {
		c.reportViolation("durability: sequence %d or candidate %v was acknowledged with %d synced copies", entry.Sequence, entry.Candidate.GetKey(), copyCount)
	}
	c.lastAcknowledgedSequence = max(c.lastAcknowledgedSequence, entry.Sequence)
}

func hasEntry(records []*replica.Record, sequence uint64, digest media.Digest) bool {
	return hasUpload(records, upload.Entry{Sequence: sequence}, digest)
}

func hasUpload(records []*replica.Record, uploaded upload.Entry, digest media.Digest) bool {
	if len(records) == 0 {
		return false
	}
	var log []*raftpb.Entry
	for _, record := range records {
		if entries := record.GetEntries(); len(entries) > 0 {
			keptCount := sort.Search(len(log), func(index int) bool { return log[index].GetIndex() >= entries[0].GetIndex() })
			log = append(log[:keptCount], entries...)
		}
	}
	digestText := []byte(digest.String())
	if slices.ContainsFunc(log, func(entry *raftpb.Entry) bool { return bytes.Contains(entry.GetData(), digestText) }) {
		return true
	}
	state, err := timeline.Decode(records[0].GetSnapshot().GetData())
	if uploaded.IsCandidate() {
		return err == nil && state.GetDecision(uploaded.Channel, uploaded.Candidate.GetKey()).State != upload.StateUnknown
	}
	return err == nil && state.GetChannelStatus(channelName).LastSequence >= uploaded.Sequence
}

func (c *checker) isRetained(sequence uint64) bool {
	return sequence > c.lastLosableSequence && c.now-c.visible[sequence-1].time < c.conditions.retention
}

func (c *checker) checkRemoval(p *process, digest media.Digest) {
	// A replica that is behind may remove a file that it has fetched early, or stored for an abandoned upload.
	sequence := c.visibleDigests[digest]
	if sequence != 0 && sequence <= p.lastPublishedSequence && c.isRetained(sequence) {
		c.reportViolation("retention: replica %d removed the file of sequence %d early", p.id, sequence)
	}
}

func (c *checker) checkMessage(p *process, message *replica.Message) {
	payload := message.Raft
	isVote := payload.GetType() == raftpb.MsgVoteResp && !payload.GetReject()
	if (isVote || payload.GetType() == raftpb.MsgVote) && message.Report.Phase != replica.PhaseActive {
		c.reportViolation("recovery: replica %d sent %s in phase %s", p.id, payload.GetType(), message.Report.Phase)
	}
	if !isVote {
		return
	}
	key := ballot{p.id, payload.GetTerm()}
	if earlier, hasVoted := c.votes[key]; hasVoted && earlier != message.To {
		c.reportViolation("election: replica %d voted for %d and %d in term %d", p.id, earlier, message.To, key.term)
	}
	c.votes[key] = message.To
}

func (c *checker) requestRead(p *process) {
	if p.isActive() {
		p.reads = append(p.reads, read{uint64(c.now), uint64(len(c.visible))})
		p.replica.RequestRead(uint64(c.now))
	}
}

// checkProcess runs after every input of p.
func (c *checker) checkProcess(p *process) {
	status := p.replica.GetStatus()
	if !p.hasRecovered && status.Phase != replica.PhasePolling {
		p.hasRecovered = true
		if status.Peers[0].Phase == "" || status.Peers[1].Phase == "" {
			c.pairRecoveryCount++
		}
	}
	if status.IsLeader {
		if status.SuspendedID != 0 && c.lastSuspendedID == 0 {
			c.suspensionCount++
		}
		c.lastSuspendedID = status.SuspendedID
		if other := c.leaderByTerm[status.Term]; other != nil && other != p {
			c.reportViolation("election: replicas %d and %d both led term %d", other.id, p.id, status.Term)
		}
		c.leaderByTerm[status.Term] = p
	}
	for ; len(p.reads) > 0 && p.reads[0].id <= p.replica.GetConfirmedReadID(); p.reads = p.reads[1:] {
		c.checkConfirmedRead(p, p.reads[0])
		if c.now-time.Duration(p.reads[0].id) < 400*time.Millisecond && status.SuspendedID == 0 && status.MissingFileCount == 0 {
			p.hasStaleSuspension, p.mayHaveOtherBranch, p.isCutOffFromClients = false, false, false
			for ; len(p.withheldEntries) > 0; p.withheldEntries = p.withheldEntries[1:] {
				c.checkPublishedEntry(p, p.withheldEntries[0])
			}
		}
	}
}

func (c *checker) checkConfirmedRead(p *process, confirmed read) {
	state := p.replica.GetTimelines()
	if lastSequence := state.GetChannelStatus(channelName).LastSequence; max(lastSequence, c.lastLosableSequence) < confirmed.minSequence {
		c.reportViolation("absence: replica %d denied sequence %d, which was saved", p.id, lastSequence+1)
	}
	if channel := state.Channels[channelName]; channel != nil && channel.GetFirstSequence() > 1 && c.isRetained(channel.GetFirstSequence()-1) {
		c.reportViolation("retention: replica %d expired sequence %d early", p.id, channel.GetFirstSequence()-1)
	}
}

// hasConverged reports whether every replica has all entries, and exactly the files of those that it retains.
func (c *checker) hasConverged() bool {
	for _, machine := range c.machines {
		if !machine.isActive() {
			return false
		}
		channel := machine.process.replica.GetTimelines().Channels[channelName]
		if channel == nil || channel.LastSequence != uint64(len(c.visible)) {
			return false
		}
		candidateFileCount, hasCandidates := c.candidates.countConvergedFiles(machine)
		if !hasCandidates {
			return false
		}
		surplusCount := len(machine.disk.files) - candidateFileCount
		for _, entry := range channel.Entries {
			digest := getDigest(entry.Renditions)
			isLost := entry.Sequence <= c.lastLosableSequence && (entry.HasGap() || machine.process.replica.IsFileLost(digest))
			isIntact, isPresent := machine.disk.files[digest]
			if !isLost && !isIntact {
				return false
			}
			if isPresent {
				surplusCount--
			}
		}
		if surplusCount != 0 {
			return false
		}
	}
	return true
}
