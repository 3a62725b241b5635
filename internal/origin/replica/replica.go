package replica

import (
	"math/rand/v2"

	"go.etcd.io/raft/v3"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/origin/timeline"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// Replica is one incarnation of an origin replica. It is not safe for concurrent use.
type Replica struct {
	config      Config
	host        Host
	random      *rand.Rand
	incarnation uint64
	tick        uint64
	phase       Phase
	isDiskFull  bool
	peers       [Count - 1]*peer

	log          raftLog
	isCompacting bool
	// unsynced has one element per record that the host is writing.
	unsynced      []unsyncedRecord
	lastSyncTicks uint64
	syncedTerm    uint64
	// submittedCommitIndex is that of the latest record that the host has received.
	submittedCommitIndex uint64
	// savedIndex is appliedIndex after the latest save of an entry. An upload's result waits until syncedCommitIndex has reached it.
	savedIndex, syncedCommitIndex uint64
	// node and state are nil in PhasePolling.
	node  *raft.RawNode
	state *timeline.State
	// tail holds the log entries after appliedIndex, each of which refers to its files.
	tail         []tailEntry
	appliedIndex uint64

	recovery   recovery
	election   election
	suspension suspension
	reads      reads
	files      fileTable
	uploads    []*pendingUpload
	// shieldStatus merges the shields' answers to this replica and to its voters. It is nil until HandleShieldStatus.
	shieldStatus *upload.ShieldStatus
}

// New starts an incarnation in PhasePolling, whatever disk holds.
func New(config Config, disk Disk, host Host) *Replica {
	r := &Replica{config: config, host: host, random: rand.New(rand.NewChaCha8(config.Seed)), phase: PhasePolling}
	r.incarnation = r.drawNonce()
	for index := range r.peers {
		r.peers[index] = &peer{id: (config.ID+uint64(index))%Count + 1}
	}
	r.files.loadDigests(disk.Digests)
	for _, record := range disk.Records {
		r.log.applyRecord(record)
	}
	if len(disk.Records) == 0 {
		r.writeRecord(newInitialRecord())
	}
	return r
}

// drawNonce returns a random number other than 0, which means "none".
func (r *Replica) drawNonce() uint64 { return r.random.Uint64() | 1 }

// Tick advances time by TickInterval.
func (r *Replica) Tick() {
	r.tick++
	r.tickPeers()
	r.files.tick = r.tick
	r.files.queueDueRetries()
	if r.phase == PhasePolling {
		r.tickPolling()
	} else {
		r.tickFullDisks()
		r.tickLostFiles()
		r.tickElection()
		// The recovered log names every file that is needed, and a repair may need the disk space of the others.
		r.files.removeOrphans(r.host.RemoveFile)
	}
	r.processPendingWork()
}

// HandleMessage processes a message from a peer.
func (r *Replica) HandleMessage(message *Message) {
	sender := r.getPeer(message.From)
	if sender == nil || message.To != r.config.ID || !message.Report.IsCompatible() || !r.acceptMessage(sender, message) {
		return
	}
	switch {
	case message.SupersedesLog:
		r.host.RequestRestart()
	case message.LogRequest != nil:
		r.sendMessage(sender, &Message{LogReply: r.log.exportAfter(*message.LogRequest)})
	// A polling replica removes no file, so it would fill its disk with offered ones.
	case message.LogReply != nil && r.phase == PhasePolling, message.Offer != nil && r.phase != PhasePolling:
		r.holdMessage(sender, message)
	case message.Raft != nil && r.phase != PhasePolling && !areKnownAndDifferent(message.Report.Lineage.LogID, r.log.committed.LogID):
		r.handleRaftMessage(sender, message)
	}
	r.processPendingWork()
}

// HandleFileDamaged reports that a segment file is absent or fails its digest.
func (r *Replica) HandleFileDamaged(digest media.Digest) {
	r.files.markAbsent(digest)
	r.processPendingWork()
}

// SetDiskFull reports whether the disk lacks free space for new uploads.
func (r *Replica) SetDiskFull(isDiskFull bool) { r.isDiskFull = isDiskFull }

// GetServedTimelines returns the applied state, which is valid until the next call
// of another method. It is nil before PhaseActive.
func (r *Replica) GetServedTimelines() *timeline.State {
	if r.phase != PhaseActive {
		return nil
	}
	return r.state
}

// GetTimelines is GetServedTimelines once the replica has recovered. One that lacks files of a suspended
// peer votes and serves, so that the broadcast continues, but its disk still counts as lost.
func (r *Replica) GetTimelines() *timeline.State {
	if !r.recovery.isComplete {
		return nil
	}
	return r.state
}

// processPendingWork performs all work that the last input has made possible.
func (r *Replica) processPendingWork() {
	r.releaseHeldMessages()
	if r.phase == PhasePolling {
		r.finishPolling()
	}
	if r.phase != PhasePolling {
		r.processReady()
		r.proposeUploads()
		r.processReady()
		r.finishRepair()
		r.trackSuspension()
	}
	r.startFetches()
}
