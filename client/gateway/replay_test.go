package gateway

import (
	"context"
	"errors"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/viewer"
)

func TestReplayGetsAllSegmentsBeforeAChangeOfFormat(t *testing.T) {
	first, changed := newSegment(1), newSegmentWithAudio(3, client.ContainerMPEGTS, "", false)
	t.Run("within a stream", func(t *testing.T) {
		f := startFixture(t, client.Options{}, []any{first, changed})
		f.expectFile("index.m3u8?replay=1m", http.StatusOK, "")
		f.expectFile("0/media.m3u8?_HLS_msn=1", http.StatusOK, "1.ts\n")
		f.expectFile("0/1.ts", http.StatusOK, "media 1")
		// ffmpeg reloads between its request for the last file and its first read of that response.
		f.expectFile("0/media.m3u8", http.StatusOK, "1.ts\n")
		f.expectFile("0/media.m3u8", http.StatusGone, "now needs a playlist")
	})
	t.Run("after its end", func(t *testing.T) {
		f := startFixture(t, client.Options{}, []any{first, client.End{Sequence: 2, HasRestarted: true}, changed})
		f.expectFile("index.m3u8?replay=1m", http.StatusOK, "")
		f.expectFile("0/media.m3u8?_HLS_msn=1", http.StatusOK, "1.ts\n#EXT-X-SPILLWAY-SKIP:FIRST=2,LAST=2,REASON=\"end\"\n#EXT-X-ENDLIST\n")
	})
}

func TestResponseToAPausedPlayerHasNoTimeout(t *testing.T) {
	if f := startFixture(t, client.Options{}); f.server.WriteTimeout != 0 {
		t.Errorf("a response is cut after %s", f.server.WriteTimeout)
	}
}

func TestFirstTokenRequestHasATimeout(t *testing.T) {
	timeouts := make(chan time.Duration, 1)
	f := startFixture(t, client.Options{RefreshToken: func(ctx context.Context) (string, error) {
		deadline, _ := ctx.Deadline()
		timeouts <- time.Until(deadline)
		return "", errors.New("the backend is silent")
	}})
	for range 2 {
		f.expectFile("index.m3u8", http.StatusBadGateway, "the backend is silent")
		if timeout := <-timeouts; timeout <= 0 || timeout > viewer.TokenTimeout {
			t.Errorf("the request has a timeout of %s, expected up to %s", timeout, viewer.TokenTimeout)
		}
	}
}

func TestReplayAdvancesForAPlayerThatTakesOnlyTheAudio(t *testing.T) {
	const segmentCount = 3 * maxUnfetchedCount
	var script []any
	for sequence := range uint64(segmentCount) {
		script = append(script, newSegmentWithAudio(sequence+1, client.ContainerMPEGTS, "", false))
	}
	f := startFixture(t, client.Options{}, append(script, client.End{Sequence: segmentCount + 1}))
	_, multivariant := f.fetchFile("index.m3u8?replay=1m")
	name := regexp.MustCompile(`TYPE=AUDIO.*URI="(.*?)"`).FindStringSubmatch(multivariant)[1]
	for index := range segmentCount {
		_, playlist := f.fetchFile(name)
		files := regexp.MustCompile(`(?m)^[^#\n].*`).FindAllString(playlist, -1)
		if len(files) <= index {
			t.Fatalf("after %d files, the playlist is\n%s", index, playlist)
		}
		f.expectFile("0/"+files[index], http.StatusOK, "")
	}
}
