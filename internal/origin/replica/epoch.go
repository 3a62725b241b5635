package replica

import (
	"encoding/json"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// A log loses entries only if a replica starts without them, and then votes. So a replica asks the shields where
// the channels end before it votes, its votes carry the answer, and the first entry of each term applies that.
// No replica applies the entries that a leader has inherited without that first entry.

// HandleShieldStatus reports the end of Host.QueryShields.
func (r *Replica) HandleShieldStatus(statuses ...upload.ShieldStatus) {
	r.shieldStatus = &upload.ShieldStatus{}
	for _, status := range statuses {
		r.mergeShieldStatus(status)
	}
	r.processPendingWork()
}

func (r *Replica) mergeShieldStatus(status upload.ShieldStatus) {
	logID := r.log.history.getMetadata(r.log.getLastPosition().Index).LogID
	r.shieldStatus = new(r.shieldStatus.Merge(status, logID))
}

// confirmReads drops the shields' ends at the first confirmation. The election that had to apply them is
// over then, and a later one would take entries that were saved meanwhile for those of a lost branch.
func (r *Replica) confirmReads() {
	wasConfirmed := r.reads.confirmedID != 0
	if r.reads.confirmReads(r.appliedIndex); !wasConfirmed && r.reads.confirmedID != 0 {
		r.shieldStatus = &upload.ShieldStatus{Position: r.shieldStatus.Position}
	}
}

// encodeEpochCommand returns the command with which this replica begins its term as leader.
func (r *Replica) encodeEpochCommand() []byte {
	command := r.newCommand(nil)
	command.ShieldEnds, command.ShieldPosition = r.state.ListShieldEnds(r.shieldStatus.Channels), r.shieldStatus.Position
	command.HasNoWitness = r.reads.confirmedID == 0 && command.ShieldPosition == 0
	return mustGet(json.Marshal(controlCommand{Control: control{BeginsEpoch: true}, Command: command}))
}

// insertEpochCommand fills the empty entry with which Raft begins a term, in a message to the disk or to a peer.
// A proposal would follow that entry, which could then commit the inherited ones without it.
func (r *Replica) insertEpochCommand(message *raftpb.Message) {
	for _, entry := range message.GetEntries() {
		if entry.GetTerm() == r.election.epochTerm && len(entry.GetData()) == 0 {
			entry.Data = r.election.epochCommand
		}
	}
}

// deferCommit removes a leader's commit index from message, unless the log will then hold the first entry of that leader's term.
func (r *Replica) deferCommit(message *raftpb.Message) {
	switch entries, term := message.GetEntries(), message.GetTerm(); message.GetType() {
	case raftpb.MsgHeartbeat:
		if !r.log.hasPosition(Position{term, message.GetCommit()}) {
			message.Commit = nil
		}
	case raftpb.MsgApp:
		if message.GetLogTerm() != term && (len(entries) == 0 || entries[len(entries)-1].GetTerm() != term) {
			message.Commit = nil
		}
	default:
	}
}
