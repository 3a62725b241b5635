package ingest

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/publisher"
)

// checkpoint is the part of sessionState that a submission changes. It is spooled with
// that submission, because a crash can precede the next write of the state file.
type checkpoint struct {
	// Revision is that of the file that it updates.
	Revision    uint64                   `json:"revision"`
	Progress    map[string]trackProgress `json:"progress"`
	ProgramTime time.Time                `json:"program_time"`
}

func (s *encoderSession) encodeCheckpoint() json.RawMessage {
	data, _ := json.Marshal(checkpoint{s.catalog.stateRevision, s.encodeProgress(), s.assembler.nextProgramTime}) // saveState reports the error.
	if len(data) > publisher.MaxSourceStateLength {
		return nil
	}
	return data
}

// attachCheckpoint follows each submission of a slot.
func (a *assembler) attachCheckpoint() {
	if count := len(a.outputs); count > 0 && a.encodeCheckpoint != nil {
		a.outputs[count-1].submission.SourceState = a.encodeCheckpoint()
	}
}

// reconcileState adds to a loaded state what has been submitted since its write, and removes the entries whose indexes the Sink will use again.
func (c *channel) reconcileState(state *sessionState) {
	lastIndex, data := c.options.Sink.GetLastSubmission(c.name, state.Number)
	state.OpenEntries = slices.DeleteFunc(state.OpenEntries, func(entry savedEntry) bool { return entry.Index > lastIndex })
	var last checkpoint
	if json.Unmarshal(data, &last) != nil || last.Revision != c.stateRevision {
		return
	}
	if state.Progress = last.Progress; state.LastEntry != nil {
		state.LastEntry.ProgramTime = advanceTime(last.ProgramTime, -state.LastEntry.Duration)
	}
}
