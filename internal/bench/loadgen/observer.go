package loadgen

import (
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/bolero-sports/spillway/internal/bench/checker"
	"github.com/bolero-sports/spillway/internal/bench/history"
	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/media"
)

// maxCachedDigestCount bounds the digest cache at about 3 MiB for each shard.
const maxCachedDigestCount = 1 << 16

// observer passes one shard's events to the history, the checker and the recorder.
type observer struct {
	run     *history.Run
	history *history.Writer
	checker *checker.Checker
	step    history.Step
	digests map[uint64]media.Digest

	// mutex guards recorder against Generator.GetProgress.
	mutex    sync.Mutex
	recorder *report.Recorder
}

// observedViewer is the observer's state for one viewer.
type observedViewer struct {
	session history.Session
	checks  checker.Viewer
	metrics report.Viewer
}

func newObserver(run *history.Run, writer *history.Writer) *observer {
	return &observer{
		run: run, history: writer, checker: checker.New(run), recorder: report.NewRecorder(run.Scenario),
		digests: make(map[uint64]media.Digest),
	}
}

func (o *observer) observeEvent(viewer *observedViewer, event *history.Event) {
	if o.history != nil {
		o.history.Write(history.Record{Event: event})
	}
	viewer.session.Apply(o.run, event, &o.step)
	o.checker.Observe(&viewer.checks, &o.step)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.recorder.Observe(&viewer.metrics, &o.step)
}

func (o *observer) addProgress(progress *report.Progress) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.recorder.AddProgress(progress)
}

// computeDigest hashes the bytes that a viewer delivered, so that integrity
// does not rest on the viewer's own verification. Most deliveries repeat an
// earlier one, which xxHash recognizes several times faster than SHA-256.
func (o *observer) computeDigest(segment []byte) media.Digest {
	key := xxhash.Sum64(segment)
	digest, isCached := o.digests[key]
	if !isCached {
		if len(o.digests) == maxCachedDigestCount {
			clear(o.digests)
		}
		digest = media.ComputeDigest(segment)
		o.digests[key] = digest
	}
	return digest
}
