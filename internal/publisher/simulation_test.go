package publisher

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"os"
	"path"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/origin/presence"
	"github.com/bolero-sports/spillway/internal/origin/timeline"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const segmentDuration = 2 * time.Second

// simulatedOrigin applies uploads to the production timeline. It runs in a synctest bubble.
type simulatedOrigin struct {
	*testing.T
	// mutex also guards the links.
	mutex      sync.Mutex
	state      *timeline.State
	presence   *presence.Table
	startTime  time.Time
	retention  time.Duration
	omitsLease bool
	contents   map[media.Digest]string
	saved      []*media.Entry
}

func newSimulatedOrigin(t *testing.T) *simulatedOrigin {
	return &simulatedOrigin{T: t, state: testutil.RequireValue(timeline.Decode(nil)), presence: presence.NewTable(), startTime: time.Now(), retention: time.Hour, contents: map[media.Digest]string{}}
}

// getReplicaTime returns clocks that differ by hours.
func getReplicaTime(replicaID uint64) time.Time {
	return time.Now().Add(time.Duration(replicaID) * time.Hour)
}

func (o *simulatedOrigin) runLocked(operation func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.state.Clock+timeline.ClockStep <= time.Since(o.startTime) {
		o.state.Apply(&timeline.Command{ID: 1, Elapsed: timeline.ClockStep, Retention: o.retention})
	}
	operation()
}

func (o *simulatedOrigin) saveUpload(body io.Reader, transferDuration time.Duration) (upload.Result, error) {
	entries, err := upload.ReadManifest(body)
	if err != nil {
		return upload.Result{}, err
	}
	o.presence.RecordUpload(&entries[0])
	for _, segment := range upload.ListSegments(entries) {
		o.contents[segment.Digest] = string(testutil.RequireValue(io.ReadAll(io.LimitReader(body, int64(segment.Length)))))
	}
	for index := range entries {
		entries[index].Source.Age += transferDuration
		entries[index].Source.ReplicaID, entries[index].Source.ProposedUnixNanos = 2, getReplicaTime(2).UnixNano()
	}
	command := timeline.NewCommand(1, entries, o.retention)
	command.SavedAt = time.Now()
	change := o.state.Apply(&command)
	o.saved = append(o.saved, change.Entries...)
	return change.Result, nil
}

// listLabels returns the first rendition of every entry that was ever saved, or "gap" or "end".
func (o *simulatedOrigin) listLabels() (labels []string) {
	o.runLocked(func() {
		for _, entry := range o.saved {
			label := strings.TrimSpace(o.contents[entry.Renditions[0].Digest])
			if entry.IsEnd {
				label = "end"
			} else if entry.Renditions[0].IsGap() {
				label = "gap"
			}
			labels = append(labels, label)
		}
	})
	return labels
}

// requireLabels gives the publishers a minute, and then compares listLabels.
func (o *simulatedOrigin) requireLabels(expected string) {
	o.Helper()
	time.Sleep(time.Minute)
	if actual := strings.Join(o.listLabels(), " "); actual != expected {
		o.Errorf("expected the timeline %q, got %q", expected, actual)
	}
}

// simulatedLink connects one publisher to the replicas "a", "b" and "c" of a simulatedOrigin.
type simulatedLink struct {
	*simulatedOrigin
	isCut, dropsResults bool
	// confirmsReceipts puts replicaDelays after status 102.
	confirmsReceipts bool
	// byteDuration is the time per byte of an upload that does not share the link.
	byteDuration              time.Duration
	replicaDelays             map[string]time.Duration
	runningCount, uploadCount int
}

func (l *simulatedLink) transferUpload(request *http.Request) (err error) {
	const step = 50 * time.Millisecond
	var remaining, delay time.Duration
	l.runLocked(func() {
		l.uploadCount, l.runningCount = l.uploadCount+1, l.runningCount+1
		remaining, delay = time.Duration(request.ContentLength)*l.byteDuration, l.replicaDelays[request.URL.Host]
	})
	for remaining > 0 && err == nil {
		err = wait.Sleep(request.Context(), step)
		l.runLocked(func() { remaining -= step / time.Duration(l.runningCount) })
	}
	l.runLocked(func() {
		if l.runningCount--; err == nil && l.confirmsReceipts && request.Header.Get(upload.ReceiptHeader) != "" {
			err = httptrace.ContextClientTrace(request.Context()).Got1xxResponse(http.StatusProcessing, nil)
		}
	})
	return errors.Join(err, wait.Sleep(request.Context(), delay))
}

func (l *simulatedLink) RoundTrip(request *http.Request) (response *http.Response, err error) {
	startTime := time.Now()
	if request.Method == http.MethodPost {
		if err := l.transferUpload(request); err != nil {
			return nil, err
		}
	}
	var reply any
	l.runLocked(func() {
		switch channel := path.Base(request.URL.Path); {
		case l.isCut:
			err = io.ErrClosedPipe
		case request.Method == http.MethodPost:
			if reply, err = l.saveUpload(request.Body, time.Since(startTime)); l.dropsResults {
				err, l.isCut = io.ErrClosedPipe, true
			}
		case request.URL.Path == upload.HealthPath:
			l.presence.RecordProbe(request.URL.Query())
		case l.omitsLease:
			reply = l.state.GetChannelStatus(channel)
		default:
			lease := l.state.GetLease(channel, getReplicaTime)
			status := &upload.ChannelReply{ChannelStatus: l.state.GetChannelStatus(channel), Lease: lease}
			_, err = l.presence.RecordPoll(channel, request.URL.Query())
			l.presence.CompleteReply(channel, status)
			reply = status
		}
	})
	if err != nil {
		return nil, err
	}
	recorder := httptest.NewRecorder()
	err = json.NewEncoder(recorder).Encode(reply)
	return recorder.Result(), err
}

// simulatedPublisher is a running Publisher with its link.
type simulatedPublisher struct {
	*Publisher
	link *simulatedLink
	stop func()
}

func (o *simulatedOrigin) startPublisher(directory string, maxSpoolSize units.Size) *simulatedPublisher {
	link := &simulatedLink{simulatedOrigin: o}
	p := testutil.RequireValue(Open(Options{
		SpoolDirectory: directory, MaxSpoolSize: maxSpoolSize, OriginAddresses: []string{"a", "b", "c"},
		HTTPClient: &http.Client{Transport: link}, Logger: slog.New(slog.DiscardHandler),
	}))
	ctx, cancel := context.WithCancel(o.Context())
	result := make(chan error)
	go func() { result <- p.Run(ctx) }()
	stop := sync.OnceFunc(func() {
		cancel()
		testutil.RequireSuccess(o, errors.Join(<-result, p.Close()))
	})
	o.Cleanup(stop)
	return &simulatedPublisher{p, link, stop}
}

func (p *simulatedPublisher) restartAfter(downtime time.Duration) *simulatedPublisher {
	p.stop()
	time.Sleep(downtime)
	return p.link.startPublisher(p.options.SpoolDirectory, p.options.MaxSpoolSize)
}

// copySpool returns a directory with what a crash would leave.
func (p *simulatedPublisher) copySpool() string {
	synctest.Wait()
	directory := p.link.TempDir()
	testutil.RequireSuccess(p.link, os.CopyFS(directory, os.DirFS(p.options.SpoolDirectory)))
	return directory
}

func (p *simulatedPublisher) setLinkCut(isCut bool) {
	p.link.runLocked(func() { p.link.isCut = isCut })
}

// newLiveSubmission returns a segment with the content label, or an end if that is "end".
func newLiveSubmission(label string) *Submission {
	submission := newSubmission(label)
	submission.Duration, submission.TargetDuration = segmentDuration, segmentDuration
	if label == "end" {
		submission.Duration, submission.IsEnd, submission.Segments[0] = time.Millisecond, true, nil
	}
	return submission
}

// submitLabels submits in real time.
func (p *simulatedPublisher) submitLabels(labels ...string) {
	for _, label := range labels {
		if _, err := p.Submit(p.link.Context(), newLiveSubmission(label)); err != nil {
			p.link.Errorf("Submit returned %v", err)
		}
		time.Sleep(segmentDuration)
	}
}
