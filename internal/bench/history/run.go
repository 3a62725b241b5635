package history

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

// Save is the acknowledgement of a sequence number above all earlier ones.
type Save struct {
	Time     time.Duration
	Sequence uint64
}

// Run holds the facts that all viewers share. It is safe for concurrent use,
// and the methods that are called for each packet or event take no lock.
type Run struct {
	Scenario *scenario.Scenario
	// HasTruncatedUploads is set if the end of the publisher's record did not reach this machine.
	HasTruncatedUploads atomic.Bool

	faults     appendOnlyList[*Fault]
	nodeFaults []appendOnlyList[*Fault]
	uploads    appendOnlyList[Upload]
	saves      []appendOnlyList[Save]
	saveMutex  sync.Mutex
	edgeLoads  []atomic.Pointer[EdgeLoad]
	// steeringMediaBytes is the IP bytes of media that steering nodes sent in each tick.
	steeringMediaBytes Series
}

// NewRun returns a run of plan in which nothing has happened.
func NewRun(plan *scenario.Scenario) *Run {
	return &Run{
		Scenario:   plan,
		nodeFaults: make([]appendOnlyList[*Fault], len(plan.Nodes)),
		saves:      make([]appendOnlyList[Save], len(plan.Channels)),
		edgeLoads:  make([]atomic.Pointer[EdgeLoad], plan.EdgeCount),

		steeringMediaBytes: NewSeries(plan.Duration),
	}
}

// AddFault records fault, which must not be modified afterwards.
func (r *Run) AddFault(fault *Fault) {
	r.faults.addItem(fault)
	for _, node := range fault.Nodes {
		r.nodeFaults[node].addItem(fault)
	}
}

// AddUpload records a publisher's observation.
func (r *Run) AddUpload(upload Upload) {
	r.uploads.addItem(upload)
	if upload.IsAcknowledged {
		r.AddSave(upload.Channel, Save{Time: upload.Time, Sequence: upload.Sequence})
	}
}

// AddSave moves the live point of channel forward to save. It ignores an older sequence number.
func (r *Run) AddSave(channel int, save Save) {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	if saves := r.ListSaves(channel); len(saves) > 0 {
		newest := saves[len(saves)-1]
		if newest.Sequence >= save.Sequence {
			return
		}
		save.Time = max(save.Time, newest.Time)
	}
	r.saves[channel].addItem(save)
}

// ListFaults returns all faults so far.
func (r *Run) ListFaults() []*Fault { return r.faults.listItems() }

// ListNodeFaults returns the faults that have hit node so far.
func (r *Run) ListNodeFaults(node int) []*Fault { return r.nodeFaults[node].listItems() }

// ListUploads returns the publisher's observations so far.
func (r *Run) ListUploads() []Upload { return r.uploads.listItems() }

// ListSaves returns the progress of a channel's live point, in ascending order.
func (r *Run) ListSaves(channel int) []Save { return r.saves[channel].listItems() }

// appendOnlyList gives readers an immutable snapshot without a lock.
type appendOnlyList[T any] struct {
	mutex sync.Mutex
	items atomic.Pointer[[]T]
}

func (l *appendOnlyList[T]) listItems() []T {
	if items := l.items.Load(); items != nil {
		return *items
	}
	return nil
}

func (l *appendOnlyList[T]) addItem(item T) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	items := append(l.listItems(), item)
	l.items.Store(&items)
}
