package timeline

import (
	"bytes"
	"context"
	"encoding/binary"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// listSource answers every lookup with its entries.
type listSource struct {
	feed.Source
	entries atomic.Pointer[[]*media.Entry]
}

func (s *listSource) GetWindow() *feed.Window { return feed.NewWindow() }

func (s *listSource) ListEntries(context.Context, string, uint64, int) ([]*media.Entry, error) {
	return *s.entries.Load(), nil
}

// FuzzAcceptedUpload checks that a snapshot, the feed, bundles and playlists can hold whatever the origin accepts.
func FuzzAcceptedUpload(f *testing.F) {
	for _, fields := range []string{
		`"sequence":2,"program_time":"2027-01-08T12:00:00-00:01"`,
		`"sequence":2,"program_time":"2027-01-08T12:00:00+24:00"`,
		`"sequence":2,"tracks":[{"bitrate":1,"files":[{"length":20000000,"duration":1,"start_offset":-1}]}]`,
		`"sequence":2,"tags":"#\n","renditions":[{"bitrate":1,"length":16777215}]`,
		`"sequence":3,"known":{"timeline_id":"7","last_sequence":2,"saved_at":"2027-01-08T12:00:00-00:01"}`,
		`"sequence":3,"known":{"timeline_id":"7","last_sequence":2,"end":9223372036854775807}`,
		`"sequence":3,"known":{"timeline_id":"7","last_sequence":2,"discontinuity":4000000}`,
		`"sequence":51,"known":{"timeline_id":"7","last_sequence":50,"stream_end_sequence":9,"track_offsets":[{"name_hash":1,"offset":900}]}`,
	} {
		f.Add(`[{"channel":"match","publisher_id":1,"duration":1,"target_duration":1000000,"renditions":[{"bitrate":1,"length":1}],` + fields + `}]`)
	}
	source := &listSource{}
	server := httptest.NewServer(feed.NewHandler(source, prometheus.NewRegistry()))
	f.Cleanup(server.Close)
	client := feed.NewClient(server.Client(), server.URL)
	f.Fuzz(func(t *testing.T, document string) {
		uploaded, err := upload.ReadManifest(bytes.NewReader(append(binary.BigEndian.AppendUint32(nil, uint32(len(document))), document...)))
		if err != nil {
			return
		}
		testutil.RequireValue(upload.EncodeManifest(uploaded))
		state := newState(t, newEntryWithFiles(1, 0))
		state.Apply(new(NewCommand(1, uploaded, time.Hour)))
		for name, channel := range testutil.RequireValue(Decode(testutil.RequireValue(state.Encode()))).Channels {
			testutil.RequireSuccess(t, state.GetChannelStatus(name).Validate())
			source.entries.Store(new(channel.ListEntries(channel.GetFirstSequence(), feed.MaxListCount)))
			entries := testutil.RequireValue(client.ListEntries(t.Context(), name, 1, feed.MaxListCount))
			if playlist := (&hlsformat.MediaPlaylist{Presentation: presentation.New(entries)}).Render(); len(playlist) > 3*len(document)+256*(len(entries)+1) {
				t.Errorf("the playlist of %d entries has %d bytes", len(entries), len(playlist))
			}
			for _, entry := range entries {
				for index := range entry.Renditions {
					if length := bundle.MeasureDefault(entry, index); length > media.MaxSegmentLength {
						t.Errorf("the bundle of rendition %d has %d bytes", index, length)
					}
				}
			}
		}
	})
}
