package ingest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/origin/timeline"
	uploadprotocol "github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/publisher"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// simulatedOrigin selects among the sessions of the channel "final", with the production Publisher and timeline.
// Each submission reaches it with segments that hold only its position in the recordingSink.
type simulatedOrigin struct {
	publisher *publisher.Publisher
	startTime time.Time
	// isPaused outdates the Publisher's reports of silence, which a paused process would not send.
	isPaused atomic.Bool

	mutex   sync.Mutex
	state   *timeline.State
	entries []*media.Entry
}

func startOrigin(t *testing.T) *simulatedOrigin {
	o := &simulatedOrigin{state: testutil.RequireValue(timeline.Decode(nil)), startTime: time.Now()}
	o.publisher = testutil.RequireValue(publisher.Open(publisher.Options{
		SpoolDirectory: t.TempDir(), OriginAddresses: []string{"origin.test"}, HTTPClient: &http.Client{Transport: o}, Logger: slog.New(slog.DiscardHandler),
	}))
	result := make(chan error)
	go func() { result <- o.publisher.Run(t.Context()) }()
	t.Cleanup(func() { testutil.RequireSuccess(t, errors.Join(<-result, o.publisher.Close())) })
	return o
}

func (o *simulatedOrigin) addSubmission(position int, submission *publisher.Submission) error {
	reduced := *submission
	reduced.HasSharedTimestamps = false
	reduced.Channel, reduced.Container, reduced.SourceState = "final", media.ContainerMPEGTS, nil
	reduced.Program = media.Program{Tags: fmt.Sprintf("#EXT-X-POSITION:%d\n", position), IsEnd: submission.IsEnd, BeginsEncoder: submission.BeginsEncoder}
	reduced.Renditions, reduced.Segments = nil, make([][]byte, len(submission.Segments))
	for index, segment := range submission.Segments {
		if trackIndex := index - len(submission.Renditions); trackIndex < 0 {
			reduced.Renditions = append(reduced.Renditions, media.Rendition{Bitrate: int64(1000 + index)})
		} else {
			track := submission.Tracks[trackIndex]
			reduced.Tracks = append(reduced.Tracks, media.Track{
				Kind: track.Kind, Group: "g", Name: fmt.Sprint(index), Container: track.Container, IsEmbedded: track.IsEmbedded, IsDeferred: track.IsDeferred, Rendition: media.Rendition{Bitrate: 1},
			})
			if track.IsDeferred {
				continue
			}
		}
		if segment != nil {
			reduced.Segments[index] = []byte(reduced.Tags)
		}
	}
	_, err := o.publisher.Submit(context.Background(), &reduced)
	return err
}

// advanceClock applies the clock steps of state up to endTime, and returns the resulting entries.
func (o *simulatedOrigin) advanceClock(state *timeline.State, endTime time.Time) (entries []*media.Entry) {
	for state.Clock+timeline.ClockStep <= endTime.Sub(o.startTime) {
		entries = append(entries, state.Apply(new(timeline.NewClockStep(1, 24*time.Hour, o.startTime.Add(state.Clock+timeline.ClockStep)))).Entries...)
	}
	return entries
}

func (o *simulatedOrigin) RoundTrip(request *http.Request) (*http.Response, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	var reply any = uploadprotocol.ChannelReply{ChannelStatus: o.state.GetChannelStatus("final")}
	if request.Method == http.MethodPost {
		command := timeline.NewCommand(1, testutil.RequireValue(uploadprotocol.ReadManifest(request.Body)), 24*time.Hour)
		command.SavedAt, o.entries = time.Now(), append(o.entries, o.advanceClock(o.state, time.Now())...)
		if first := &command.Entries[0].Candidate; o.isPaused.Load() && first.Kind == uploadprotocol.KindIdle {
			first.Index = 1
		}
		change := o.state.Apply(&command)
		o.entries, reply = append(o.entries, change.Entries...), change.Result
	}
	recorder := httptest.NewRecorder()
	err := json.NewEncoder(recorder).Encode(reply)
	return recorder.Result(), err
}

// listEntries returns the channel's entries, including those that the origin would append within settleTime without another upload.
func (o *simulatedOrigin) listEntries(settleTime time.Duration) []*media.Entry {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if err := o.publisher.Flush(ctx); err != nil {
		panic(err)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.DeleteFunc(slices.Concat(o.entries, o.advanceClock(o.state.Clone(), time.Now().Add(settleTime))), func(entry *media.Entry) bool { return entry.Channel != "final" || entry.Revision > 0 })
}
