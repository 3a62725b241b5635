package gateway

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestPlaybackContinuesIntoALaterStream(t *testing.T) {
	f := startFixture(t, client.Options{}, []any{newSegment(1), client.End{Sequence: 2, HasRestarted: true}, newSegment(3)})
	f.expectFile("index.m3u8?sequence=1", http.StatusOK, "")
	f.expectFile("0/media.m3u8?_HLS_msn=1", http.StatusOK, "#EXT-X-DISCONTINUITY\n#EXTINF:2.000,\n3.ts\n")
}

func TestFirstPlaylistAfterASuspensionStartsAtTheLivePoint(t *testing.T) {
	f := startFixture(t, client.Options{}, []any{newSegment(1)})
	f.expectFile("index.m3u8", http.StatusOK, "")
	f.Suspend()
	testutil.RequireSuccess(t, f.Resume())
	stream := <-f.streams
	go func() {
		testutil.WaitUntil(t, "the request has resumed the stream", func() bool { return !stream.isSuspended.Load() })
		stream.events <- client.Skip{First: 2, Last: 49, Reason: client.SkipMissed}
		stream.events <- newSegment(50)
	}()
	f.expectFile("0/media.m3u8", http.StatusOK, "#EXT-X-MEDIA-SEQUENCE:1\n#EXT-X-DISCONTINUITY-SEQUENCE:1\n#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n#EXT-X-SPILLWAY-SKIP:FIRST=2,LAST=49")
}

func TestDeniedTokenIsReplaced(t *testing.T) {
	var tokenCount atomic.Int32
	f := startFixture(t, client.Options{Token: "0", RefreshToken: func(context.Context) (string, error) { return fmt.Sprint(tokenCount.Add(1)), nil }},
		[]any{client.ErrInvalidToken}, []any{client.ErrChannelDenied}, []any{newSegment(1)})
	f.expectFile("index.m3u8", http.StatusForbidden, client.ErrChannelDenied.Error())
	f.expectFile("index.m3u8", http.StatusOK, "")
	for expected := range len(f.streams) {
		if token := (<-f.streams).options.Token; token != fmt.Sprint(expected) {
			t.Errorf("got the token %q, expected %d", token, expected)
		}
	}
}

func TestExpiredTokenIsNotReportedAsFullEdges(t *testing.T) {
	expiry := client.RetryAfter{Delay: time.Second, Cause: client.ErrExpiredToken}
	t.Run("at the join", func(t *testing.T) {
		f := startFixture(t, client.Options{}, []any{expiry})
		f.expectFile("index.m3u8", http.StatusForbidden, "expired")
	})
	t.Run("during playback", func(t *testing.T) {
		f := startFixture(t, client.Options{}, []any{newSegment(1)})
		f.expectFile("index.m3u8", http.StatusOK, "")
		stream := <-f.streams
		stream.events <- expiry
		f.expectFile("0/media.m3u8?_HLS_msn=1", http.StatusForbidden, "expired")
		stream.events <- newSegment(2)
		f.expectFile("0/media.m3u8?_HLS_msn=1", http.StatusOK, "2.ts")
	})
}
