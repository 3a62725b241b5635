package checker

import (
	"fmt"
	"io"

	"github.com/bolero-sports/spillway/internal/bench/history"
)

// CheckHistory evaluates a recorded history with the code that evaluates a live run.
// Its memory follows the number of concurrent viewers, not the size of the file.
func CheckHistory(input io.Reader) (*Result, error) {
	replay := historyReplay{viewers: make(map[uint64]*replayedViewer)}
	if err := history.ReadRecords(input, replay.applyRecord); err != nil {
		return nil, err
	}
	return replay.result, nil
}

type replayedViewer struct {
	session history.ViewerState
	state   Viewer
}

type historyReplay struct {
	run     *history.Run
	checker *Checker
	viewers map[uint64]*replayedViewer
	step    history.Step
	result  *Result
}

func (r *historyReplay) applyRecord(record *history.Record) error {
	switch {
	case record.Header != nil:
		r.run = history.NewRun(record.Header.Scenario)
		r.checker = New(r.run)
	case record.Event != nil:
		return r.applyEvent(record.Event)
	case record.Upload != nil:
		r.run.AddUpload(*record.Upload)
	case record.Fault != nil:
		r.run.AddFault(record.Fault)
	default:
		return r.applyTrailer(record.Trailer)
	}
	return nil
}

func (r *historyReplay) applyEvent(event *history.Event) error {
	viewer := r.viewers[event.Viewer]
	if (viewer == nil) != (event.Kind == history.KindJoin) {
		return fmt.Errorf("the first event of viewer %d, and no other, must be a join; got %s", event.Viewer, event.Kind)
	}
	if viewer == nil {
		viewer = &replayedViewer{}
		r.viewers[event.Viewer] = viewer
	}
	viewer.session.Apply(r.run, event, &r.step)
	r.checker.Observe(&viewer.state, &r.step)
	if event.Kind == history.KindLeave {
		delete(r.viewers, event.Viewer)
	}
	return nil
}

func (r *historyReplay) applyTrailer(trailer *history.Trailer) error {
	if len(r.viewers) > 0 {
		return fmt.Errorf("%d viewers have no leave event before the trailer", len(r.viewers))
	}
	for edge, sentBytes := range trailer.SentBytes {
		for tick, byteCount := range sentBytes {
			r.run.AddSentBytes(edge, history.GetTickTime(tick), byteCount)
		}
	}
	r.run.HasTruncatedUploads.Store(trailer.HasTruncatedUploads)
	r.result = Finish(r.run, []*Checker{r.checker}, trailer.ReadBacks)
	r.result.Merge(CheckCapacity(r.run.Scenario, r.run.GetEdgeLoads()))
	r.result.Merge(CheckCopies(r.run.Scenario, &trailer.Copies))
	return nil
}
