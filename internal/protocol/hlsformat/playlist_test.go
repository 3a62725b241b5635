package hlsformat

import (
	"slices"
	"strings"
	"testing"
	"time"

	reference "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"pgregory.net/rapid"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/presentation"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func renderLivePlaylist(entries []*media.Entry, renditionIndex int) []byte {
	return (&MediaPlaylist{Presentation: presentation.New(entries), Track: presentation.Track{RenditionIndex: renditionIndex}, Kind: LivePlaylist}).Render()
}

// An independent parser must find each entry's numbers in every window of a timeline.
func TestMediaPlaylistParsesToItsEntries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var entries []*media.Entry
		discontinuity := rapid.Uint32Range(0, 5).Draw(t, "discontinuity")
		firstSequence := rapid.Uint64Range(1, 1<<30).Draw(t, "firstSequence")
		for index := range rapid.IntRange(1, 10).Draw(t, "entryCount") {
			discontinuity += rapid.Uint32Range(0, 1).Draw(t, "step")
			entries = append(entries, &media.Entry{
				Sequence: firstSequence + uint64(index), Discontinuity: discontinuity, Container: media.ContainerMPEGTS, SavedAt: time.Unix(int64(2*index), 0),
				Duration: time.Duration(rapid.IntRange(1, 2400).Draw(t, "milliseconds")) * time.Millisecond, TargetDuration: 2 * time.Second,
				Renditions: []media.Rendition{{Length: rapid.IntRange(0, 1).Draw(t, "length")}},
			})
		}
		text := renderLivePlaylist(entries, rapid.IntRange(0, 1).Draw(t, "renditionIndex"))
		var parsed reference.Media
		if err := parsed.Unmarshal(text); err != nil || len(parsed.Segments) != len(entries) || parsed.TargetDuration != 2 {
			t.Fatalf("error %v, expected %d segments and target duration 2:\n%s", err, len(entries), text)
		}
		parsedDiscontinuity := *parsed.DiscontinuitySequence
		for index, segment := range parsed.Segments {
			if segment.Discontinuity {
				parsedDiscontinuity++
			}
			entry := entries[index]
			file, _ := ParseFile("0", segment.URI)
			sequence := file.Number
			if sequence != entry.Sequence || uint64(parsed.MediaSequence+index) != sequence || uint32(parsedDiscontinuity) != entry.Discontinuity ||
				segment.DateTime == nil || !segment.DateTime.Equal(entry.GetProgramTime()) ||
				segment.Gap != entry.Renditions[0].IsGap() || segment.Duration.Round(time.Millisecond) != entry.Duration {
				t.Fatalf("segment %d is %+v, expected %+v:\n%s", index, segment, entry, text)
			}
		}
	})
}

// RFC 8216, section 4.3.3.1: no rounded EXTINF may exceed the target duration.
func TestTargetDurationCoversEntriesOfAnEarlierEncoder(t *testing.T) {
	renditions := []media.Rendition{{Length: 1}}
	text := renderLivePlaylist([]*media.Entry{
		{Sequence: 1, Duration: 6 * time.Second, TargetDuration: 6 * time.Second, Renditions: renditions},
		{Sequence: 2, Duration: 2 * time.Second, TargetDuration: 2 * time.Second, Renditions: renditions, Discontinuity: 1},
	}, 0)
	if !strings.Contains(string(text), "#EXT-X-TARGETDURATION:6\n") {
		t.Errorf("expected target duration 6:\n%s", text)
	}
}

// A stock player stays three target durations behind, so rounding 2.002 s up would cost it 3 s.
func TestTargetDurationOfFractionalSegments(t *testing.T) {
	for milliseconds, expected := range map[int]string{500: "1", 1001: "1", 1500: "2", 2002: "2", 2400: "3", 6006: "6"} {
		duration := time.Duration(milliseconds) * time.Millisecond
		entry := &media.Entry{Sequence: 1, Duration: duration, TargetDuration: duration, Renditions: []media.Rendition{{Length: 1}}}
		if text := renderLivePlaylist([]*media.Entry{entry}, 0); !strings.Contains(string(text), "TARGETDURATION:"+expected+"\n") {
			t.Errorf("segments of %v: expected target duration %s:\n%s", duration, expected, text)
		}
	}
}

// RFC 8216, section 6.2.2: a live playlist must last at least three target durations.
func TestLiveWindowGrowsForShortEntries(t *testing.T) {
	for duration, expected := range map[time.Duration]int{4 * time.Second: 6, 2 * time.Second: 10, time.Second: feed.WindowLength} {
		recent := slices.Repeat([]*media.Entry{{Duration: duration, TargetDuration: 4 * time.Second}}, feed.WindowLength)
		if entryCount := len(presentation.SelectLive(recent).Entries); entryCount != expected {
			t.Errorf("entries of %v with a target of 4s: the window has %d, expected %d", duration, entryCount, expected)
		}
	}
}

func TestMultivariantPlaylistListsBothEdges(t *testing.T) {
	playlist := Multivariant{
		Ticket: "T", ReplayOffset: 90 * time.Second,
		Edges: []wire.Candidate{{ID: 1, HTTPSHost: "a.test:443"}, {ID: 2, HTTPSHost: "b.test:443"}},
		Renditions: []media.Rendition{
			{Bitrate: 400, Codecs: "avc1.42c01e,mp4a.40.2", Width: 426, Height: 240, FrameRate: 29.97},
			{Bitrate: 800, Codecs: "x\"\n#EXT-X-ENDLIST"},
		},
	}
	expected := strings.Join([]string{
		`#EXTM3U`,
		`#EXT-X-INDEPENDENT-SEGMENTS`,
		`#EXT-X-START:TIME-OFFSET=-90.000`,
		`#EXT-X-CONTENT-STEERING:SERVER-URI="https://b.test:443/hls/T/steering.json?replay=1m30s&track=iframes-0",PATHWAY-ID="0000000000000001"`,
		`#EXT-X-STREAM-INF:BANDWIDTH=500,AVERAGE-BANDWIDTH=400,CODECS="avc1.42c01e,mp4a.40.2",RESOLUTION=426x240,FRAME-RATE=29.970,STABLE-VARIANT-ID="0",PATHWAY-ID="0000000000000001"`,
		`https://a.test:443/hls/T/0/replay.m3u8?replay=1m30s`,
		`#EXT-X-STREAM-INF:BANDWIDTH=1000,AVERAGE-BANDWIDTH=800,STABLE-VARIANT-ID="1",PATHWAY-ID="0000000000000001"`,
		`https://a.test:443/hls/T/1/replay.m3u8?replay=1m30s`,
		`#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=200,AVERAGE-BANDWIDTH=100,RESOLUTION=426x240,CODECS="avc1.42c01e",STABLE-VARIANT-ID="iframes-0",PATHWAY-ID="0000000000000001",URI="https://a.test:443/hls/T/iframes-0/replay.m3u8?replay=1m30s"`,
		`#EXT-X-STREAM-INF:BANDWIDTH=500,AVERAGE-BANDWIDTH=400,CODECS="avc1.42c01e,mp4a.40.2",RESOLUTION=426x240,FRAME-RATE=29.970,STABLE-VARIANT-ID="0",PATHWAY-ID="0000000000000002"`,
		`https://b.test:443/hls/T/0/replay.m3u8?replay=1m30s`,
		`#EXT-X-STREAM-INF:BANDWIDTH=1000,AVERAGE-BANDWIDTH=800,STABLE-VARIANT-ID="1",PATHWAY-ID="0000000000000002"`,
		`https://b.test:443/hls/T/1/replay.m3u8?replay=1m30s`,
		`#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=200,AVERAGE-BANDWIDTH=100,RESOLUTION=426x240,CODECS="avc1.42c01e",STABLE-VARIANT-ID="iframes-0",PATHWAY-ID="0000000000000002",URI="https://b.test:443/hls/T/iframes-0/replay.m3u8?replay=1m30s"`,
		``,
	}, "\n")
	if actual := string(playlist.Render()); actual != expected {
		t.Errorf("playlist:\n%s\nexpected:\n%s", actual, expected)
	}
}

func FuzzOpenTicket(f *testing.F) {
	cipher := testutil.RequireValue(auth.NewTicketCipher([][]byte{make([]byte, auth.MinKeyLength)}))
	f.Add(SealTicket(cipher, &auth.Ticket{Channel: "final"}, time.Now().Add(time.Hour)))
	f.Fuzz(func(t *testing.T, text string) {
		if ticket, err := OpenTicket(cipher, text, time.Now()); err == nil && ticket.Channel != "final" {
			t.Errorf("%q opens to %+v, which was never sealed", text, ticket)
		}
	})
}

func TestBandwidthFollowsTheLargestRecentSegment(t *testing.T) {
	for largestLength, expected := range map[int]string{1000: "4000", 1320: "4800", 5000: "5000"} {
		playlist := Multivariant{Edges: []wire.Candidate{{ID: 1}}, Renditions: []media.Rendition{{Bitrate: 4000}}}
		for _, length := range []int{900, largestLength, 1000} {
			playlist.Recent = append(playlist.Recent, &media.Entry{
				Duration: 2 * time.Second, TargetDuration: 2 * time.Second, Renditions: []media.Rendition{{Bitrate: 4000, Length: length}},
			})
		}
		if text := string(playlist.Render()); !strings.Contains(text, ":BANDWIDTH="+expected+",") {
			t.Errorf("a largest segment of %d bytes should give BANDWIDTH=%s:\n%s", largestLength, expected, text)
		}
	}
}

func TestDateAndDurationOfASegmentAddUpToTheNextDate(t *testing.T) {
	// 94 AAC frames at 48 kHz.
	const duration = 94 * 1024 * time.Second / 48000
	var entries []*media.Entry
	for index := range 6 {
		entries = append(entries, &media.Entry{
			Sequence: uint64(index + 1), Container: media.ContainerMPEGTS, SavedAt: time.Unix(9, 0).Add(time.Duration(index) * duration),
			Duration: duration, TargetDuration: 2 * time.Second, Renditions: []media.Rendition{{Length: 1}},
		})
	}
	var parsed reference.Media
	testutil.RequireSuccess(t, parsed.Unmarshal(renderLivePlaylist(entries, 0)))
	for index, next := range parsed.Segments[1:] {
		if segment := parsed.Segments[index]; next.DateTime.Sub(*segment.DateTime) != segment.Duration.Round(time.Millisecond) {
			t.Errorf("segment %d has the date %s and lasts %s, but the next date is %s", index, segment.DateTime, segment.Duration, next.DateTime)
		}
	}
}
