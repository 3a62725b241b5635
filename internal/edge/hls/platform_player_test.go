package hls

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/hlsplayer"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// failingTransport connects a player to two edges. The primary becomes silent at the request for segment 16.
type failingTransport struct {
	multivariant    []byte
	primary, backup *testEdge
}

func (f *failingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	switch {
	case request.Host == "steering.test":
		_, _ = recorder.Write(f.multivariant)
	case request.Host == f.backup.GetViewerAddress(backupID):
		f.backup.ServeHTTP(recorder, request)
	case f.backup.failedEdge.Load() == 0 && !strings.HasSuffix(request.URL.Path, "/16.ts"):
		f.primary.ServeHTTP(recorder, request)
	default:
		f.backup.failedEdge.Store(uint64(primaryID))
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	response := recorder.Result()
	response.Request = request
	return response, nil
}

// checkFailoverDuringDownload returns an error if the modelled player gets no segment for over 3 segment durations.
func checkFailoverDuringDownload(t *testing.T, isPlatform bool, kind scenario.PlatformKind) (err error) {
	synctest.Test(t, func(t *testing.T) {
		source := newTestSource(6, media.ContainerMPEGTS)
		transport := &failingTransport{primary: startTestEdge(t, source, ampleCapacity), backup: startEdgeWithID(t, source, ampleCapacity, backupID)}
		transport.backup.peer, transport.backup.otherEdges = transport.primary, nil
		playlist := hlsformat.Multivariant{Renditions: source.GetWindow().ListRecent(testChannel)[0].Renditions}
		playlist.IssueTicket(transport.primary.cipher, &auth.Ticket{Channel: testChannel, IssuedAt: time.Now(), ExpiresAt: time.Now().Add(time.Hour)}, []wire.Candidate{
			{ID: primaryID, HTTPSHost: transport.primary.GetViewerAddress(primaryID)}, {ID: backupID, HTTPSHost: transport.backup.GetViewerAddress(backupID)},
		})
		transport.multivariant = playlist.Render()
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			defer cancel()
			for range 20 {
				time.Sleep(feedtest.SegmentDuration)
				appendEntry(source, media.ContainerMPEGTS, 0)
			}
		}()
		segmentTime, longestWait := time.Now(), time.Duration(0)
		hlsplayer.Play(ctx, hlsplayer.Config{JoinURLs: []string{"https://steering.test/"}, Transport: transport, IsPlatform: isPlatform, PlatformKind: kind, HandleEvent: func(event hlsplayer.Event) {
			if event.Kind == hlsplayer.EventSegment {
				segmentTime, longestWait = time.Now(), max(longestWait, time.Since(segmentTime))
			}
		}})
		if longestWait = max(longestWait, time.Since(segmentTime)); longestWait > 3*feedtest.SegmentDuration {
			err = fmt.Errorf("isPlatform %t: the player got no segment for %s", isPlatform, longestWait)
		}
		// Responses that wait for the pacer must end within the bubble.
		time.Sleep(time.Minute)
	})
	return err
}

func TestPlayerLeavesAnEdgeThatFailsDuringADownload(t *testing.T) {
	if err := checkFailoverDuringDownload(t, false, 0); err != nil {
		t.Fatal(err)
	}
	for kind := range scenario.PlatformKindNames {
		testutil.ExpectFailure(t, "built-in-player-waits-for-silent-edge", `got no segment for`, func() error {
			return checkFailoverDuringDownload(t, true, scenario.PlatformKind(kind))
		})
	}
}
