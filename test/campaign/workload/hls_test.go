package workload

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/test/campaign/record"
)

func formatAudio(sequence uint64) []byte { return fmt.Appendf(nil, "audio %02d", sequence) }

// listAudioEntries returns entries 10 to 13. The audio of deferredSequence has no file, and that of entry 10 has sequenceOffset.
func listAudioEntries(sequenceOffset int64, deferredSequence uint64) (entries []*media.Entry) {
	for sequence := uint64(10); sequence <= 13; sequence++ {
		track := media.Track{Name: "en", Container: media.ContainerMPEGTS, SequenceOffset: sequenceOffset, IsDeferred: sequence == deferredSequence}
		if track.IsDeferred {
			sequenceOffset--
		} else {
			track.Length = len(formatAudio(sequence))
		}
		entries = append(entries, &media.Entry{
			Sequence: sequence, Duration: 2 * time.Second, TargetDuration: 2 * time.Second, Program: media.Program{Tracks: []media.Track{track}},
		})
	}
	return entries
}

func TestInlineAudioIsAttributedToItsOwnEntry(t *testing.T) {
	for name, test := range map[string]struct {
		sequenceOffset                   int64
		deferredSequence, inlineSequence uint64
	}{
		"one file per entry":            {inlineSequence: 12},
		"after an entry without a file": {deferredSequence: 11, inlineSequence: 12},
		"first, with a negative offset": {sequenceOffset: -1, inlineSequence: 10},
		"first, with a positive offset": {sequenceOffset: 1, inlineSequence: 10},
	} {
		t.Run(name, func(t *testing.T) {
			entries := listAudioEntries(test.sequenceOffset, test.deferredSequence)
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				playlist := hlsformat.MediaPlaylist{Presentation: presentation.New(entries), Track: presentation.Track{TrackID: presentation.FormatTrackID(&entries[0].Tracks[0])}}
				if request.URL.Query().Has(hlsformat.PositionParameter) {
					playlist.Inline = hlsformat.InlineSegment{Entry: entries[test.inlineSequence-10], Data: formatAudio(test.inlineSequence)}
				}
				body := playlist.Render()
				if file, _ := hlsformat.ParseFile("0", path.Base(request.URL.Path)); file.Playlist == "" {
					if body = formatAudio(file.Number); file.Number == test.inlineSequence {
						t.Errorf("the player has requested the inline file %s", request.URL.Path)
					}
				}
				_, _ = writer.Write(body)
			}))
			defer server.Close()
			audioURL := testutil.RequireValue(url.Parse(server.URL + "/audio/live.m3u8?position=1s"))
			for sequence := uint64(9); sequence <= 13; sequence++ {
				expected := computeDigest(formatAudio(sequence))
				if sequence == 9 || sequence == test.deferredSequence {
					expected = ""
				}
				digest, err := fetchAudioDigest(t.Context(), server.Client(), audioURL, "", sequence)
				if digest != expected || (err != nil) != (sequence == 9) {
					t.Errorf("segment %d: got digest %.8q and error %v, expected %.8q; the next segment has %.8q", sequence, digest, err, expected, computeDigest(formatAudio(sequence+1)))
				}
			}
		})
	}
}

func TestPinnedPlayerIsKnownAsPinnedAndFollowsARedirect(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !hlsformat.ClassifyPlayer(request.Header).IsPinned() {
			t.Errorf("%s has the User-Agent %q, which is not that of a pinned player", request.URL, request.UserAgent())
		}
		switch request.URL.String() {
		case "/hls/token/final/index.m3u8":
			fmt.Fprintf(writer, "https://%s/leaving/0/live.m3u8\n", request.Host)
		case "/leaving/0/live.m3u8":
			http.Redirect(writer, request, "/other/0/live.m3u8?moves=1", http.StatusMovedPermanently)
		case "/other/0/live.m3u8?moves=1":
			fmt.Fprint(writer, "#EXT-X-MEDIA-SEQUENCE:7\n7.ts\n")
		case "/other/0/7.ts":
			fmt.Fprint(writer, "segment")
		default:
			http.Error(writer, request.URL.String(), http.StatusNotFound)
		}
	}))
	defer server.Close()
	w := &Workload{
		FindServingEdge: func(net.Conn) string { return "edge-2" }, hlsToken: "token", viewerTLS: server.Client().Transport.(*http.Transport).TLSClientConfig,
		regions: []client.Region{{Steering: []string{server.Listener.Addr().String()}}},
	}
	var segment record.Event
	err := w.playHLS(ctx, Viewer{Channel: "final", KeepsURLs: true}, func(event record.Event) {
		if event.Type == record.EventSegment {
			segment = event
			cancel()
		}
	})
	if segment.Digest != computeDigest([]byte("segment")) || segment.Machine != "edge-2" {
		t.Errorf("got %+v and the error %v, expected segment 7 from edge-2", segment, err)
	}
}
