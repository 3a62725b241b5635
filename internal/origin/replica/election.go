package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bolero-sports/spillway/internal/origin/timeline"
)

// The library draws its election timeouts from crypto/rand, which a seeded
// simulation cannot repeat. So only a leader ticks it, and this file times elections.
const (
	// heartbeatTicks is 50 ms.
	heartbeatTicks = 2
	// quorumCheckTicks is 500 ms. A leader that hears no follower for that long steps down.
	quorumCheckTicks = 20
	// leaseTicks is 250 ms. A follower ignores candidates for that long after hearing its leader.
	leaseTicks = 10
	// campaignTicks is 300 ms: six heartbeats, and under a third of the 1 s that a failover may cost an upload.
	campaignTicks = 12
	// staggerTicks is the 100 ms for which a replica defers to each live peer with a lower ID, to avoid a split vote.
	staggerTicks = 4
	// The timeout doubles on every second granted pre-vote, up to 16 times, for slow disks and long round trips.
	// A campaign that nobody supports has not failed for lack of time, so an outage leaves no backoff.
	maxCampaignShift = 4
	// snapshotRetryTicks is 5 s, after which an unanswered snapshot is sent again.
	snapshotRetryTicks = 200
	// clockStepTicks is the interval of the leader's clock commands.
	clockStepTicks = uint64(timeline.ClockStep / TickInterval)
)

type election struct {
	leaderID uint64
	term     uint64
	// silenceTicks counts from the last leader contact, term change or campaign.
	silenceTicks uint64
	jitterTicks  uint64
	// preVoteCount counts the granted pre-votes since the last leader contact.
	preVoteCount int
	// leaderTicks counts from this replica's election.
	leaderTicks uint64
	// firstIndex is the end of the log when the leader changed.
	firstIndex uint64
	// epochTerm is the last term that this replica has led, and epochCommand is the data of its first entry.
	epochTerm    uint64
	epochCommand []byte
	// clockStepIndex is the log index of the leader's last clock command, or of its first entry.
	clockStepIndex uint64
	fullDisks
}

func isElectionRequest(messageType raftpb.MessageType) bool {
	return messageType == raftpb.MsgPreVote || messageType == raftpb.MsgVote || messageType == raftpb.MsgTimeoutNow
}

func (r *Replica) isLeader() bool { return r.election.leaderID == r.config.ID }

func (r *Replica) recordLeader(leaderID uint64) {
	if leaderID != r.election.leaderID {
		r.config.Logger.Info("leader changed", "leader_id", leaderID, "term", r.getTerm())
	}
	r.election.leaderID, r.election.leaderTicks = leaderID, 0
	r.election.firstIndex = r.log.getLastPosition().Index
	r.election.clockStepIndex = r.election.firstIndex + 1
	if r.isLeader() {
		r.election.epochTerm, r.election.epochCommand = r.getTerm(), r.encodeEpochCommand()
	}
}

func (r *Replica) updateCampaignTimeout(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgHeartbeat && message.GetTerm() >= r.getTerm() {
		r.election.silenceTicks, r.election.preVoteCount = 0, 0
	} else if message.GetType() == raftpb.MsgPreVoteResp && !message.GetReject() && message.GetFrom() != r.getIgnoredID() {
		r.election.preVoteCount++
	}
}

func (r *Replica) tickElection() {
	if r.isLeader() {
		r.election.silenceTicks, r.election.preVoteCount = 0, 0
		r.tickLeader()
		return
	}
	if term := r.getTerm(); term != r.election.term {
		r.election.term, r.election.silenceTicks = term, 0
	}
	r.election.silenceTicks++
	if r.election.silenceTicks >= leaseTicks {
		mustSucceed(r.node.ForgetLeader())
	}
	if r.phase == PhaseActive && r.getIgnoredID() != r.config.ID && r.election.silenceTicks >= r.getCampaignTimeout() {
		r.election.silenceTicks, r.election.jitterTicks = 0, r.random.Uint64N(staggerTicks)
		mustSucceed(r.node.Campaign())
	}
}

func (r *Replica) getCampaignTimeout() uint64 {
	timeoutTicks := uint64(campaignTicks)
	for _, peer := range r.peers {
		if peer.id < r.config.ID && peer.report.Phase == PhaseActive && r.tick-peer.lastReceiveTick < leaseTicks {
			timeoutTicks += staggerTicks
		}
	}
	if r.election.preVoteCount > 0 {
		timeoutTicks += r.election.jitterTicks
	}
	return timeoutTicks << min(r.election.preVoteCount/2, maxCampaignShift)
}

func (r *Replica) tickLeader() {
	r.node.Tick()
	for _, peer := range r.peers {
		if r.tick == peer.snapshotRetryTick {
			r.node.ReportSnapshot(peer.id, raft.SnapshotFailure)
		}
	}
	r.proposeSuspensionChange()
	r.election.leaderTicks++
	isClockStep := r.election.leaderTicks%clockStepTicks == 0
	if isClockStep {
		r.advanceClock()
	}
	// Over a lossy link a peer may be reachable only between two clock steps.
	if isClockStep || r.isLinkLossy() {
		r.checkHandover()
	}
}

// advanceClock keeps at most one clock command uncommitted. Otherwise an entry
// that waits for a quorum would age before it is saved, and expire early.
func (r *Replica) advanceClock() {
	if r.appliedIndex < r.election.clockStepIndex {
		return
	}
	r.election.clockStepIndex = r.log.getLastPosition().Index + 1
	step := timeline.NewClockStep(r.drawNonce(), r.config.Retention, time.Time{})
	if version := r.getCommonVersion(); version > r.state.CommonVersion {
		step.CommonVersion = version
	}
	step.ChannelRetention = r.config.ChannelRetention
	// Only a selection needs the times, which double the size of a step.
	if len(r.state.Selections) > 0 {
		step.SavedAt, step.Time = r.host.GetWallTime(), r.state.ReadTime(r.config.ID, r.host.GetReplicaTime)
	}
	if !r.proposeCommand(&step) {
		r.election.clockStepIndex = 0
	}
}

// proposeCommand reports whether Raft has appended the command or forwarded it to a leader.
func (r *Replica) proposeCommand(command *timeline.Command) bool {
	return r.node.Propose(encodeCommand(command)) == nil
}
