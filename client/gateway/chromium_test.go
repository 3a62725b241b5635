package gateway

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/viewer/localhls"
)

func TestFirstPlaylistOfChromiumHasThreeSegments(t *testing.T) {
	for destination, expectedCount := range map[string]int{"video": 3, "empty": 1} {
		synctest.Test(t, func(t *testing.T) {
			g := new(Gateway)
			p := &playback{gateway: g, changed: sync.NewCond(&g.mutex), window: localhls.NewWindow(localhls.ReplayListedCount)}
			var stream sync.WaitGroup
			stream.Go(func() {
				for sequence := range uint64(4) {
					p.updateState(t.Context(), func() { p.applyEvent(newSegment(sequence + 1)) })
					time.Sleep(time.Second)
				}
			})
			synctest.Wait()
			request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
			request.Header = http.Header{"User-Agent": {"Chrome/156"}, "Sec-Fetch-Dest": {destination}}
			g.mutex.Lock()
			p.player = hlsformat.ClassifyPlayer(request.Header)
			playlist, _ := p.readPlaylist(request, localhls.MediaPlaylistName)
			g.mutex.Unlock()
			if count := bytes.Count(playlist, []byte("#EXTINF")); count != expectedCount {
				t.Errorf("Sec-Fetch-Dest %q: got %d segments, expected %d", destination, count, expectedCount)
			}
			stream.Wait()
		})
	}
}
