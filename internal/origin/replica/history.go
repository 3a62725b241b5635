package replica

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bolero-sports/spillway/internal/origin/timeline"
)

// maxEpochCount bounds a Lineage. Logs that diverged more elections ago are compared by position alone.
const maxEpochCount = 256

// Lineage identifies the committed part of a log. Terms and indexes do not: they
// repeat after all replicas are wiped or restored, and in every other deployment.
type Lineage struct {
	// LogID is the random ID of the first command, or 0 until that is committed.
	LogID uint64 `json:"log_id"`
	// Epochs holds one element per recent leader, in log order. It is immutable.
	Epochs []Epoch `json:"epochs,omitempty"`
}

// Epoch is the index and the random ID of the command with which a leader began its term.
type Epoch struct {
	Index uint64 `json:"index"`
	ID    uint64 `json:"id"`
}

// getEpochID returns the ID of the epoch that contains index, or 0 if it is unknown.
func (l Lineage) getEpochID(index uint64) uint64 {
	for _, epoch := range slices.Backward(l.Epochs) {
		if epoch.Index <= index {
			return epoch.ID
		}
	}
	return 0
}

func areKnownAndDifferent(firstID, secondID uint64) bool {
	return firstID != 0 && secondID != 0 && firstID != secondID
}

// control is the part of a command that concerns the replicas. One field is set.
type control struct {
	BeginsEpoch  bool   `json:"begins_epoch,omitempty"`
	SuspendedID  uint64 `json:"suspend,omitempty"`
	ReadmittedID uint64 `json:"readmit,omitempty"`
	// LostDiskID is a suspended replica whose loss an operator has accepted.
	LostDiskID uint64 `json:"lost_disk,omitempty"`
}

// controlCommand is also a valid timeline.Command.
type controlCommand struct {
	Control control `json:"control"`
	timeline.Command
	index uint64
}

// controlPrefix selects the entries that hold a controlCommand, so that uploads need no second decoding.
var controlPrefix = []byte(`{"control":`)

// metadata is the effect of a log's control commands up to some index.
type metadata struct {
	Lineage
	SuspendedID uint64 `json:"suspended_id,omitempty"`
	// LostDiskID is SuspendedID or 0.
	LostDiskID uint64 `json:"lost_disk_id,omitempty"`
}

// history tracks the control commands of a log.
type history struct {
	// base is the metadata of the snapshot, and commands holds the later commands.
	base     metadata
	commands []controlCommand
}

// appendEntries records entries, which replace those with the same and higher indexes.
func (h *history) appendEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	h.commands = slices.DeleteFunc(h.commands, func(command controlCommand) bool { return command.index >= entries[0].GetIndex() })
	for _, entry := range entries {
		// The first command of a version 1 log is not a control command, but gives the LogID.
		isFirstCommand := h.base.LogID == 0 && len(h.commands) == 0 && len(entry.GetData()) > 0
		if isFirstCommand || bytes.HasPrefix(entry.GetData(), controlPrefix) {
			command := controlCommand{index: entry.GetIndex()}
			mustSucceed(json.Unmarshal(entry.GetData(), &command))
			h.commands = append(h.commands, command)
		}
	}
}

func (h *history) getMetadata(index uint64) metadata {
	result := h.base
	for _, command := range h.commands {
		if command.index > index {
			break
		}
		if result.LogID == 0 {
			result.LogID = command.ID
		}
		switch {
		case command.Control.BeginsEpoch:
			kept := result.Epochs[max(0, len(result.Epochs)+1-maxEpochCount):]
			result.Epochs = append(slices.Clip(kept), Epoch{command.index, command.ID})
		case command.Control.SuspendedID != 0, command.Control.ReadmittedID != 0:
			result.SuspendedID, result.LostDiskID = command.Control.SuspendedID, 0
		case command.Control.LostDiskID == result.SuspendedID:
			result.LostDiskID = result.SuspendedID
		}
	}
	return result
}

// getPendingSubjectID returns the replica that the last command after commitIndex suspends or readmits, or 0.
func (h *history) getPendingSubjectID(commitIndex uint64) uint64 {
	for _, command := range slices.Backward(h.commands) {
		if subjectID := max(command.Control.SuspendedID, command.Control.ReadmittedID); subjectID != 0 && command.index > commitIndex {
			return subjectID
		}
	}
	return 0
}

func (h *history) compactCommands(index uint64) {
	h.base = h.getMetadata(index)
	h.commands = slices.DeleteFunc(h.commands, func(command controlCommand) bool { return command.index <= index })
}

// A snapshot is the encoded timeline.State, the metadata as JSON, its length in 4 bytes, and metadataSuffix.
// Version 1 has only the first part, and its decoder ignores the rest.
const (
	metadataSuffix     = "spillway metadata, version 2"
	metadataLengthSize = 4
)

func appendMetadata(state []byte, value metadata) []byte {
	encoded := mustGet(json.Marshal(value))
	return append(binary.BigEndian.AppendUint32(append(state, encoded...), uint32(len(encoded))), metadataSuffix...)
}

func decodeMetadata(snapshot []byte) (value metadata) {
	rest, hasMetadata := bytes.CutSuffix(snapshot, []byte(metadataSuffix))
	if !hasMetadata {
		value.LogID = mustGet(timeline.Decode(snapshot)).ID
		return value
	}
	end := len(rest) - metadataLengthSize
	mustSucceed(json.Unmarshal(rest[end-int(binary.BigEndian.Uint32(rest[end:])):end], &value))
	return value
}
