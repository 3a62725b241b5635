package publisher

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// limitedOrigin checks the digests of uploads, and saves those of every channel but one.
type limitedOrigin struct {
	mutex          sync.Mutex
	refusedChannel string
	savedCounts    map[string]int
}

func (o *limitedOrigin) RoundTrip(request *http.Request) (*http.Response, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	result := upload.Result{Outcome: upload.Saved}
	if request.Method == http.MethodPost {
		entries := testutil.RequireValue(upload.ReadManifest(request.Body))
		for _, segment := range upload.ListSegments(entries) {
			if media.ComputeDigest(testutil.RequireValue(io.ReadAll(io.LimitReader(request.Body, int64(segment.Length))))) != segment.Digest {
				return nil, fmt.Errorf("segment %s has other bytes", segment.Digest)
			}
		}
		if entries[0].Channel == o.refusedChannel {
			result.Outcome = upload.TooManyChannels
		} else {
			result = newAppendedResult(entries)
			o.savedCounts[entries[0].Channel] += len(upload.ListSegments(entries))
		}
	}
	recorder := httptest.NewRecorder()
	err := json.NewEncoder(recorder).Encode(result)
	return recorder.Result(), err
}

func (o *limitedOrigin) getSavedCount(channel string) int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.savedCounts[channel]
}

func startPublisher(t *testing.T, directory string, maxSpoolSize units.Size, refusedChannel string) (*Publisher, *limitedOrigin) {
	origin := &limitedOrigin{refusedChannel: refusedChannel, savedCounts: map[string]int{}}
	p := testutil.RequireValue(Open(Options{
		SpoolDirectory: directory, MaxSpoolSize: maxSpoolSize, OriginAddresses: []string{"a"},
		HTTPClient: &http.Client{Transport: origin}, Logger: slog.New(slog.DiscardHandler),
	}))
	var running sync.WaitGroup
	running.Go(func() {
		if err := p.Run(t.Context()); err != nil {
			t.Errorf("Run returned %v", err)
		}
	})
	t.Cleanup(func() { running.Wait(); p.Close() })
	return p, origin
}

func submitSegment(t *testing.T, p *Publisher, channel string) error {
	submission := newSubmission(strings.Repeat("a", 100_000))
	submission.Channel = channel
	_, err := p.Submit(t.Context(), submission)
	return err
}

func TestRefusedChannelHarmsNoOther(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// The spool holds 20 records with their headers, and half of it holds 10.
		p, origin := startPublisher(t, t.TempDir(), 2_020_000, "refused")
		for range 50 {
			testutil.RequireSuccess(t, submitSegment(t, p, "refused"))
			testutil.RequireSuccess(t, submitSegment(t, p, "match"))
			time.Sleep(2 * time.Second)
		}
		origin.mutex.Lock()
		origin.refusedChannel = ""
		origin.mutex.Unlock()
		testutil.RequireSuccess(t, p.Flush(t.Context()))
		if other, refused := origin.getSavedCount("match"), origin.getSavedCount("refused"); other != 50 || refused < 9 {
			t.Errorf("saved %d and %d segments, expected all 50 of the other channel and half a spool of the refused one", other, refused)
		}
	})
}

func TestIdleChannelYieldsItsQueue(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p, origin := startPublisher(t, t.TempDir(), 0, "refused")
		testutil.RequireSuccess(t, submitSegment(t, p, "refused"))
		testutil.RequireSuccess(t, submitSegment(t, p, "match"))
		time.Sleep(time.Second)
		for index := range cap(p.newChannels) - 1 {
			p.releaseChannel(testutil.RequireValue(p.acquireChannel(fmt.Sprint("channel-", index))))
		}
		if p.channels["match"] != nil || p.channels["refused"] == nil {
			t.Error("expected the oldest channel without records to be removed")
		}
		testutil.RequireSuccess(t, submitSegment(t, p, "match"))
		time.Sleep(time.Second)
		if count := origin.getSavedCount("match"); count != 2 {
			t.Errorf("saved %d segments of the channel that has returned, expected 2", count)
		}
	})
}

func TestTracksAreUploadedInTheOrderOfTheManifest(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p, origin := startPublisher(t, t.TempDir(), 0, "")
		submission := newSubmission("low")
		submission.Renditions, submission.Tracks = append(submission.Renditions, media.Rendition{Bitrate: 1 << 30}), make([]media.Track, 3)
		for index := range submission.Tracks {
			submission.Tracks[index].Bitrate = 1
		}
		submission.Segments = append(submission.Segments, []byte("high"), []byte("english"), nil, []byte("subtitles"))
		testutil.RequireValue(p.Submit(t.Context(), submission))
		time.Sleep(time.Minute)
		if count := origin.getSavedCount(submission.Channel); count != 4 {
			t.Errorf("saved %d segments, expected two renditions and two tracks", count)
		}
	})
}

// Commit 088b3df wrote the spool while the origin was down. Never regenerate it. Package ingest reads the rest of it.
func TestSpoolOfVersion1IsUploadedWhole(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	testutil.RequireSuccess(t, os.CopyFS(directory, os.DirFS("testdata/088b3df/spool")))
	p, origin := startPublisher(t, directory, 0, "")
	testutil.RequireSuccess(t, p.Flush(t.Context()))
	var stored identity
	if err := readHeader(p.spool.GetPath(identityName), &stored); err != nil || stored.Version != spoolVersion || origin.getSavedCount("final") != 2 {
		t.Errorf("saved %d segments, and the identity is %+v with the error %v; expected 2 and the current version", origin.getSavedCount("final"), stored, err)
	}
}
