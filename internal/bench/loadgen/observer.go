package loadgen

import (
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
)

// segmentDurationTolerance is the relative deviation from the scenario's segment_duration that rounding to whole frames can cause.
const segmentDurationTolerance = 0.02

// observer passes one shard's events to the history, the checker and the recorder.
type observer struct {
	run     *history.Run
	history *history.Writer
	checker *checker.Checker
	step    history.Step
	// isExternal is set if no publisher reports saves. A delivery then proves that its segment was saved by that time.
	isExternal bool

	// mutex guards recorder against Generator.GetProgress.
	mutex    sync.Mutex
	recorder *report.Recorder
}

// observedViewer is the observer's state for one viewer.
type observedViewer struct {
	session history.ViewerState
	checks  checker.Viewer
	metrics report.Viewer
}

func newObserver(run *history.Run, writer *history.Writer) *observer {
	return &observer{
		run: run, history: writer, checker: checker.New(run), recorder: report.NewRecorder(run.Scenario),
		isExternal: len(run.Scenario.ListNodes(scenario.RolePublisher, scenario.Any)) == 0,
	}
}

func (o *observer) observeEvent(viewer *observedViewer, event *history.Event) {
	if o.history != nil {
		o.history.Write(history.Record{Event: event})
	}
	if o.isExternal && event.Kind == history.KindSegment {
		o.run.AddSave(viewer.session.Channel, history.Save{Time: event.Time, Sequence: event.Sequence})
	}
	viewer.session.Apply(o.run, event, &o.step)
	o.checker.Observe(&viewer.checks, &o.step)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.recorder.Observe(&viewer.metrics, &o.step)
}

// observeSegmentDuration records a duration that contradicts the scenario, which only an external encoder can produce.
func (o *observer) observeSegmentDuration(channel int, duration time.Duration) {
	expected := o.run.Scenario.Channels[channel].SegmentDuration
	if o.isExternal && (duration-expected).Abs().Seconds() > segmentDurationTolerance*expected.Seconds() {
		o.recorder.GetResult().Health.UnexpectedSegmentDuration = duration
	}
}

func (o *observer) addProgress(progress *report.Progress) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.recorder.AddProgress(progress)
}
