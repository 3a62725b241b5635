package replica

import (
	"log/slog"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/origin/timeline"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// TickInterval is the period at which the host calls Tick. All timeouts count
// ticks, so a paused process or a clock that jumps fires none of them early.
const TickInterval = 25 * time.Millisecond

// Count is the number of replicas. Their IDs are 1 to Count.
const Count = 3

// Config holds the parameters of one incarnation, which lasts from New until the process stops.
type Config struct {
	ID uint64
	// Seed determines the incarnation's nonces. It must differ on every start.
	Seed [32]byte
	// Retention is the length of the replay window, unless ChannelRetention has another.
	Retention        time.Duration
	ChannelRetention map[string]time.Duration
	// CompactionLength is the least number of log bytes between two snapshots.
	CompactionLength int
	// IgnoredSnapshotLength is the part of a snapshot that does not postpone the next one. It is 0 except in simulations.
	IgnoredSnapshotLength int
	// SuspensionDelay is the constant of that name, except in simulations.
	SuspensionDelay time.Duration
	Logger          *slog.Logger
}

// Disk is what a replica finds in its data directory. It may be empty, old or incomplete.
type Disk struct {
	// Records holds the records of Host.WriteRecord from the last snapshot on.
	Records []*Record
	// Digests lists the segment files. Their contents are verified when they are read.
	Digests []media.Digest
}

// Record is an atomic change of the log: the hard state in Term, Vote and
// Commit, and optionally Entries and a Snapshot. A Record with a Snapshot
// replaces all earlier ones.
type Record = raftpb.Message

// Host performs the effects of a Replica. Its methods must not block or call the Replica.
type Host interface {
	// SendMessage may lose, delay, reorder or duplicate the message.
	SendMessage(message *Message)
	// WriteRecord syncs records in call order, and reports them with HandleRecordsSynced.
	WriteRecord(record *Record)
	// QueryShields asks the shields, and calls HandleShieldStatus with the answers of those that are reachable.
	QueryShields()
	// RunInBackground calls work concurrently with the Replica, and then its result like a method of the Replica.
	RunInBackground(work func() (finish func()))
	// FetchFile copies a segment from a peer, verifies and syncs it, and calls HandleFetchResult.
	FetchFile(peerID uint64, segment upload.Segment)
	// CancelFetches makes the running fetches from a peer fail.
	CancelFetches(peerID uint64)
	// RemoveFile deletes a segment file. It must not delete a copy that is stored after the call.
	RemoveFile(digest media.Digest)
	// ArchiveDisk durably preserves the log and all files under name, where RemoveFile
	// and WriteRecord do not reach them, and then calls HandleDiskArchived.
	ArchiveDisk(name string)
	// RequestRestart asks for a new incarnation, because the peers have continued on another branch of the log.
	RequestRestart()
	// GetWallTime returns the time for media.Entry.SavedAt.
	GetWallTime() time.Time
	// GetReplicaTime estimates the clock of any replica, which does not jump while that replica runs.
	GetReplicaTime(replicaID uint64) time.Time
	// PublishEntries announces the entries and revisions that were committed up to position.
	PublishEntries(timelineID, position uint64, entries []*media.Entry)
}

// FetchResult is the outcome of Host.FetchFile.
type FetchResult uint8

// A fetch is repeated after every result but FetchStored.
const (
	FetchStored FetchResult = iota
	// FetchNotFound means that the peer has no intact copy.
	FetchNotFound
	FetchFailed
)

// Message is what replicas exchange. At most one of Raft, LogRequest, LogReply and Offer is set.
type Message struct {
	Envelope
	Raft *raftpb.Message
	// LogReply holds the sender's log: a snapshot and the entries after it, or
	// the entries after the position in Index and LogTerm.
	LogReply *Record
}

// Envelope is the part of a Message that is not a protocol buffer.
type Envelope struct {
	From, To uint64
	// Incarnation is random, and is drawn by the sender at its start.
	Incarnation uint64
	// Nonce was drawn by the sender when it first heard from the receiver's
	// incarnation, and Echo is the receiver's latest Nonce. A message counts
	// only if Echo is current, which proves that it was created after the two
	// running incarnations learned of each other.
	Nonce, Echo uint64
	Report      Report
	// SupersedesLog says that the sender's log lacks an entry that the receiver has committed, and has a commit of a later term.
	SupersedesLog bool
	// LogRequest is the last committed position of a recovering sender.
	LogRequest *Position
	// Offer is a segment of an upload in progress. The receiver fetches it ahead of its entry.
	Offer *upload.Segment
	// ShieldStatus accompanies a vote.
	ShieldStatus *upload.ShieldStatus
	// LostFiles lists the segments of the enclosed entries that no replica has.
	LostFiles []media.Digest
}

// Report is the state of a Message's sender. It is the answer that a recovering receiver waits for.
type Report struct {
	Phase        Phase
	Term         uint64
	LastPosition Position
	// CommitIndex and CommitTerm identify the last entry that is known to be committed.
	CommitIndex, CommitTerm uint64
	// Lineage has only the last of its Epochs, unless the receiver may be polling.
	Lineage Lineage
	// SuspendedID is the replica whose suspension is committed, unless the log holds a later change.
	SuspendedID uint64
	// LostDiskID is the absent replica whose loss an operator has accepted at the sender.
	LostDiskID uint64
	// CompleteIndex is a log index up to which the sender has had every file.
	CompleteIndex    uint64
	ReachesBothPeers bool
	IsStopping       bool
	IsDiskFull       bool
	// SyncTicks is the duration of the last sync of the log, or of the running one if that is longer.
	SyncTicks uint64
	// CommandVersion is the sender's timeline.CommandVersion.
	CommandVersion int
	// IsLinkLossy is set while the messages of both peers reach the sender with gaps.
	IsLinkLossy bool
	// CopyTicks holds, by the source's ID - 1, the duration of the latest recent copy of a file, or of a running one if that is longer.
	CopyTicks [Count]uint64
	// HasLogConflict is set while the sender is polling, and waits because two logs conflict.
	HasLogConflict bool
}

// IsCompatible is false for a sender that would acknowledge an entry without storing the fields and files that it does not know.
func (r Report) IsCompatible() bool { return r.CommandVersion >= timeline.CandidateCommandVersion }

// Position identifies a log entry.
type Position struct{ Term, Index uint64 }

// isBehind is Raft's order on logs, given their last entries.
func (p Position) isBehind(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// Phase is the progress of a replica's recovery.
type Phase string

// Every incarnation passes through the phases in this order.
const (
	// PhasePolling waits for answers from the peers, and copies the most recent log.
	PhasePolling Phase = "polling"
	// PhaseRepairing follows the leader, copies missing files and queries the shields. It does not vote or serve.
	PhaseRepairing Phase = "repairing"
	// PhaseActive is a full member of the quorum.
	PhaseActive Phase = "active"
)

// mustGet returns value. An error from the in-memory log or from decoding
// checksummed data is a bug, after which the replica must not continue.
func mustGet[T any](value T, err error) T {
	mustSucceed(err)
	return value
}

func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}
