package steering

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay/relaytest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestFirstSegmentHasAudioThatTheViewerDecodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := feedtest.NewSource()
		source.Append(media.Entry{
			Channel: "final", Duration: 2 * time.Second, TargetDuration: 2 * time.Second, Container: media.ContainerMPEGTS,
			Renditions: []media.Rendition{{Bitrate: 100e3, Codecs: "avc1.42c00b,ac-3"}, {Bitrate: 200e3, Codecs: "avc1.42c00b,mp4a.40.2"}},
		}, []byte("low"), []byte("high"))
		s := &server{relay: relaytest.Start(t, source)}
		s.keys.Store(&keySet{ticketCipher: testutil.RequireValue(auth.NewTicketCipher([][]byte{make([]byte, auth.MinKeyLength)}))})
		catalog := newStartCatalog(t.Context(), s)
		synctest.Wait()
		catalog.listSegments(time.Now(), "final", "")
		synctest.Wait()
		for codecs, expectedIndex := range map[string]int{"": 1, "ac-3": 0} {
			selection := bundle.WithCodecs(bundle.FormatSelection("", ""), strings.Fields(codecs), wire.MaxTracksLength)
			if segment := catalog.listSegments(time.Now(), "final", selection)[0]; segment.RenditionIndex != expectedIndex || segment.Encoded == nil {
				t.Errorf("codecs %q: got rendition %d, fetched: %v, expected %d", codecs, segment.RenditionIndex, segment.Encoded != nil, expectedIndex)
			}
		}
	})
}
