package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/origin/timeline"
)

func (r *Replica) installSnapshot(snapshot *raftpb.Snapshot) {
	previous := r.state
	r.state, r.appliedIndex = mustGet(timeline.Decode(snapshot.GetData())), snapshot.GetMetadata().GetIndex()
	r.files.updateSavedReferences(r.state.ListSegments(), previous.ListSegments())
	r.releaseTailEntries(r.tail)
	r.tail = nil
	var recent []*media.Entry
	for _, channel := range r.state.ListChannels() {
		recent = append(recent, channel.ListFeedEntries()...)
	}
	r.host.PublishEntries(r.state.ID, r.state.GetPosition(r.appliedIndex), recent)
}

// compactLog takes a snapshot when the log has grown by the size of the last
// one, which bounds the log and keeps the cost per entry constant.
func (r *Replica) compactLog() {
	isDue := r.log.appendedLength >= max(r.config.CompactionLength, r.log.snapshotLength-r.config.IgnoredSnapshotLength) && r.appliedIndex > r.log.snapshotIndex
	if !isDue || r.isCompacting {
		return
	}
	// Encoding 2 hours of 200 channels takes seconds, and all replicas get here at the same index.
	r.isCompacting = true
	index, state := r.appliedIndex, r.state.Clone()
	r.host.RunInBackground(func() func() {
		data := mustGet(state.Encode())
		return func() { r.finishCompaction(index, data) }
	})
}

func (r *Replica) finishCompaction(index uint64, state []byte) {
	r.isCompacting = false
	// The leader may have sent a later snapshot meanwhile.
	if index > r.log.snapshotIndex {
		r.log.compactEntries(index, state)
		r.submitRecord(r.log.exportAll())
	}
}
