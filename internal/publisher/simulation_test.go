package publisher

import (
	"cmp"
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
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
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
	mutex     sync.Mutex
	state     *timeline.State
	startTime time.Time
	retention time.Duration
	// addresses has one replica unless a test needs more, because their probes take most of its time.
	addresses []string
	// refusesCandidates makes it answer their uploads with status 503.
	refusesCandidates bool
	// sharesTimestamps gives each segment the timestamp of the number in its label.
	sharesTimestamps bool
	contents         map[media.Digest]string
	// saved has each revision that adds a segment, except those of missed media.
	saved, missed, copies []*media.Entry
}

func newSimulatedOrigin(t *testing.T) *simulatedOrigin {
	return &simulatedOrigin{T: t, state: testutil.RequireValue(timeline.Decode(nil)), startTime: time.Now(), retention: time.Hour, addresses: []string{"a"}, contents: map[media.Digest]string{}}
}

func (o *simulatedOrigin) applyCommand(command timeline.Command) upload.Result {
	change := o.state.Apply(&command)
	for _, entry := range change.Entries {
		hasSameSegments := func(earlier *media.Entry) bool {
			return earlier.Sequence == entry.Sequence && slices.Equal(earlier.Renditions, entry.Renditions)
		}
		if strings.HasSuffix(entry.Channel, media.MissedSuffix) {
			if o.state.Channels[entry.Channel].IsCopy(entry.Sequence) {
				o.copies = append(o.copies, entry)
			} else {
				o.missed = append(o.missed, entry)
			}
		} else if entry.Revision == 0 || !slices.ContainsFunc(o.saved, hasSameSegments) {
			o.saved = append(o.saved, entry)
		}
	}
	return change.Result
}

func (o *simulatedOrigin) runLocked(operation func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.state.Clock+timeline.ClockStep <= time.Since(o.startTime) {
		o.applyCommand(timeline.NewClockStep(1, o.retention, o.startTime.Add(o.state.Clock+timeline.ClockStep)))
	}
	operation()
}

func (o *simulatedOrigin) saveUpload(request *http.Request, transferDuration time.Duration) upload.Result {
	entries := testutil.RequireValue(upload.ReadManifest(request.Body))
	if err := upload.ValidateEndpoint(request.URL.Path, entries); err != nil {
		o.Error(err)
	}
	for _, segment := range upload.ListSegments(entries) {
		o.contents[segment.Digest] = string(testutil.RequireValue(io.ReadAll(io.LimitReader(request.Body, int64(segment.Length)))))
	}
	command := timeline.NewCommand(1, addAge(entries, transferDuration), o.retention)
	command.SavedAt = time.Now()
	return o.applyCommand(command)
}

func (o *simulatedOrigin) listDecisions(request *http.Request) (reply upload.DecisionReply, err error) {
	var query upload.DecisionQuery
	err = json.NewDecoder(request.Body).Decode(&query)
	for _, key := range query.Keys {
		reply.Decisions = append(reply.Decisions, o.state.GetDecision(query.Channel, key))
	}
	return reply, err
}

// getLabel returns the first rendition of entry, or "gap" or "end".
func (o *simulatedOrigin) getLabel(entry *media.Entry) string {
	if entry.IsEnd {
		return "end"
	}
	return cmp.Or(strings.TrimSpace(o.contents[entry.Renditions[0].Digest]), "gap")
}

// listLabels returns the label of every entry that was ever saved.
func (o *simulatedOrigin) listLabels() (labels []string) {
	o.runLocked(func() {
		for _, entry := range o.saved {
			labels = append(labels, o.getLabel(entry))
		}
	})
	return labels
}

// listMissed returns the labels of the missed media.
func (o *simulatedOrigin) listMissed() (labels []string) {
	o.runLocked(func() {
		for _, entry := range o.missed {
			if !entry.IsEnd {
				labels = append(labels, o.getLabel(entry))
			}
		}
	})
	return labels
}

// formatLabels joins labels, and any missed ones after the word "missed".
func formatLabels(labels, missed []string) string {
	if len(missed) > 0 {
		labels = slices.Concat(labels, []string{"missed"}, missed)
	}
	return strings.Join(labels, " ")
}

// requireLabels gives the publishers a minute, and then compares formatLabels.
func (o *simulatedOrigin) requireLabels(expected string) {
	o.Helper()
	time.Sleep(time.Minute)
	if actual := formatLabels(o.listLabels(), o.listMissed()); actual != expected {
		o.Errorf("expected the timeline %q, got %q", expected, actual)
	}
}

// requireDiscontinuities compares the count of discontinuities at each saved entry.
func (o *simulatedOrigin) requireDiscontinuities(expected ...uint32) {
	o.Helper()
	var actual []uint32
	o.runLocked(func() {
		for _, entry := range o.saved {
			actual = append(actual, entry.Discontinuity)
		}
	})
	if !slices.Equal(actual, expected) {
		o.Errorf("expected the discontinuity counts %v, got %v", expected, actual)
	}
}

// simulatedLink connects one publisher to the replicas of a simulatedOrigin.
type simulatedLink struct {
	*simulatedOrigin
	isCut, dropsResults bool
	// confirmsReceipts puts replicaDelays after status 102.
	confirmsReceipts bool
	// delaysProbes makes each probe time out while an upload runs, which then reports its progress.
	delaysProbes bool
	// maxTransferDuration is the longest upload.
	maxTransferDuration time.Duration
	// byteDuration is the time per byte of an upload that does not share the link.
	byteDuration              time.Duration
	replicaDelays             map[string]time.Duration
	runningCount, uploadCount int
	events                    []Event
}

func (l *simulatedLink) transferUpload(request *http.Request) (err error) {
	const step = 50 * time.Millisecond
	var remaining, delay time.Duration
	startTime := time.Now()
	l.runLocked(func() {
		l.uploadCount, l.runningCount = l.uploadCount+1, l.runningCount+1
		remaining, delay = time.Duration(request.ContentLength)*l.byteDuration, l.replicaDelays[request.URL.Host]
	})
	for remaining > 0 && err == nil {
		err = wait.Sleep(request.Context(), step)
		l.runLocked(func() {
			remaining, l.maxTransferDuration = remaining-step/time.Duration(l.runningCount), max(l.maxTransferDuration, time.Since(startTime))
			if l.delaysProbes && request.Header.Get(upload.ProgressHeader) != "" && err == nil {
				err = httptrace.ContextClientTrace(request.Context()).Got1xxResponse(http.StatusContinue, nil)
			}
		})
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
	if request.Method == http.MethodPost && request.URL.Path != upload.DecisionsPath {
		if err := l.transferUpload(request); err != nil {
			return nil, err
		}
	}
	var isQueued bool
	if l.runLocked(func() { isQueued = l.delaysProbes && l.runningCount > 0 && request.URL.Path == upload.HealthPath }); isQueued {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	var reply any
	recorder := httptest.NewRecorder()
	l.runLocked(func() {
		switch channel := path.Base(request.URL.Path); {
		case l.isCut:
			err = io.ErrClosedPipe
		case request.URL.Path == upload.DecisionsPath:
			reply, err = l.listDecisions(request)
		case request.URL.Path == upload.CandidatesPath && l.refusesCandidates:
			recorder.WriteHeader(http.StatusServiceUnavailable)
		case request.Method == http.MethodPost:
			if reply = l.saveUpload(request, time.Since(startTime)); l.dropsResults {
				err, l.isCut = io.ErrClosedPipe, true
			}
		case request.URL.Path == upload.HealthPath:
		default:
			reply = upload.ChannelReply{ChannelStatus: l.state.GetChannelStatus(channel), Lease: l.state.GetLease(channel, func(uint64) time.Time { return time.Now() })}
		}
	})
	if err != nil {
		return nil, err
	}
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
		SpoolDirectory: directory, MaxSpoolSize: maxSpoolSize, OriginAddresses: o.addresses,
		HTTPClient: &http.Client{Transport: link}, Logger: slog.New(slog.DiscardHandler),
		OnEvent: func(event Event) { o.runLocked(func() { link.events = append(link.events, event) }) },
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

// newLiveSubmission returns a segment with the content label, or the encoder's end if that is "end", or an operator's if it is "operator".
func newLiveSubmission(label string) *Submission {
	submission := newSubmission(label)
	submission.Duration, submission.TargetDuration = segmentDuration, segmentDuration
	if label == "operator" {
		submission.Session = uint64(time.Now().UnixNano())
	}
	if label == "end" || label == "operator" {
		submission.Duration, submission.IsEnd, submission.Segments[0] = time.Millisecond, true, nil
	}
	return submission
}

func (p *simulatedPublisher) Submit(ctx context.Context, submission *Submission) (uint64, error) {
	if label := strings.TrimSpace(string(submission.Segments[0])); p.link.sharesTimestamps && label != "" {
		rendition := &submission.Renditions[0]
		rendition.FirstTimestamp = testutil.RequireValue(strconv.ParseInt(label[1:], 10, 64)) * segmentDuration.Milliseconds()
		submission.HasSharedTimestamps, rendition.TimeScale = true, 1000
	}
	return p.Publisher.Submit(ctx, submission)
}

func (p *simulatedPublisher) requireFlushWithin(timeout time.Duration) {
	p.link.Helper()
	ctx, cancel := context.WithTimeout(p.link.Context(), timeout)
	defer cancel()
	testutil.RequireSuccess(p.link, p.Flush(ctx))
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
