package hls

import (
	"bytes"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/testutil"
	"github.com/bolero-sports/spillway/internal/testutil/media3test"
)

// encodeVideoPES returns packetCount MPEG-TS packets of one frame, whose payload consists of fill.
func encodeVideoPES(packetCount int, fill byte) []byte {
	pad := func(header string) []byte {
		return append([]byte(header), bytes.Repeat([]byte{fill}, 188-len(header))...)
	}
	return slices.Concat(pad("\x47\x41\x00\x10\x00\x00\x01\xe0\x00\x00\x80\x80\x05\x21\x00\x01\x00\x01"), bytes.Repeat(pad("\x47\x01\x00\x10"), packetCount-1))
}

// newKeyframeSource has entryCount entries with keyframes of keyframePacketCount packets. The third is encrypted with AES-128.
func newKeyframeSource(entryCount int) *feedtest.Source {
	source := feedtest.NewSource()
	for index := range entryCount {
		entry := media.Entry{Channel: testChannel, Duration: feedtest.SegmentDuration, TargetDuration: feedtest.SegmentDuration, Container: media.ContainerMPEGTS}
		for position, bitrate := range []int64{100e3, 200e3, 250e3, 800e3} {
			entry.Renditions = append(entry.Renditions, media.Rendition{
				Bitrate: bitrate, Width: 16, Height: []int{90, 180, 180, 360}[position], Codecs: "avc1.640028,mp4a.40.2", Attributes: `CLOSED-CAPTIONS=NONE,VIDEO-RANGE=SDR`,
			})
		}
		if index == 2 {
			entry.Renditions[1].Keys = "#EXT-X-KEY:METHOD=AES-128,URI=\"k\"\n"
		}
		source.Append(entry, slices.Repeat([][]byte{append(encodeVideoPES(keyframePacketCount, byte(index)), encodeVideoPES(200, 0xee)...)}, 4)...)
	}
	return source
}

const keyframePacketCount = 30

func TestIFramePlaylistsAreListedWhereAPlayerCanUseThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithCDN(t, newKeyframeSource(4))
		for _, test := range []struct{ query, agent, expected string }{
			{"", "AppleCoreMedia", "iframes-0/live.m3u8 iframes-1/live.m3u8"}, {"dvr=1m", "unknown", "iframes-0/dvr-1-1.m3u8 iframes-1/dvr-1-1.m3u8"},
			{"replay=8s", "unknown", "iframes-0/replay.m3u8 iframes-1/replay.m3u8"}, {"", "unknown", ""}, {"dvr=1m", "Lavf/61", ""},
		} {
			multivariant := edge.getPlacedPlaylist(test.query, 0, "Origin", "", "User-Agent", test.agent)
			testutil.RequireSuccess(t, media3test.CheckMultivariant(multivariant))
			var actual []string
			for _, match := range regexp.MustCompile(`I-FRAME-STREAM-INF:BANDWIDTH=\d+,AVERAGE-BANDWIDTH=\d+,RESOLUTION=16x\d+,CODECS="avc1.640028",VIDEO-RANGE=SDR,.*URI="https://primary.test/hls/[^/]+/([^?"]+)`).FindAllStringSubmatch(multivariant, -1) {
				actual = append(actual, match[1])
			}
			if strings.Join(actual, " ") != test.expected || strings.Count(multivariant, "#EXT-X-I-FRAME") != 2*len(actual) {
				t.Errorf("%+v: unexpected I-frame playlists on the edge or the CDN in\n%s", test, multivariant)
			}
		}
		route := testutil.RequireValue(hlsformat.ParseRoute("ticket", map[string][]string{"track": {"iframes-1"}, "dvr": {"1m"}}))
		if clone := route.BuildClone(spareEdge, []wire.EdgeID{primaryID}, 4, nil); !strings.HasSuffix(clone.Replacement.VariantURIs["iframes-1"], "spare.test:443/hls/ticket/iframes-1/dvr-1.m3u8") {
			t.Errorf("the clone lacks the I-frame playlist: %+v", clone)
		}
	})
}

func TestIFramePlaylistListsTheFirstFrameOfEachReadableSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		edge := startEdgeWithCDN(t, newKeyframeSource(4))
		ticket := edge.issueTicket()
		for _, getText := range []func(string) string{
			func(name string) string {
				return edge.getText(ticket, "iframes-1/"+name, "Origin", "", "User-Agent", "AppleCoreMedia")
			},
			func(name string) string { return edge.sendPull(testChannel + "/iframes-1/" + name).Body.String() },
		} {
			playlist := getText("live.m3u8")
			if expectListing(t, playlist, "MEDIA-SEQUENCE:1 1.ts 2.ts GAP 3.ts 4.ts"); !strings.Contains(playlist, "#EXT-X-I-FRAMES-ONLY\n") || strings.Contains(playlist, "KEY") {
				t.Errorf("expected a clear I-frame playlist, got\n%s", playlist)
			}
			if frame, gap := getText("4.ts"), getText("3.ts"); frame != string(encodeVideoPES(keyframePacketCount, 3)) || gap != "" {
				t.Errorf("the frame has %d bytes and the gap %d, expected %d packets and none", len(frame), len(gap), keyframePacketCount)
			}
		}
		for _, directory := range []string{"iframes-16", "iframes-01", "iframes--1", "iframes-"} {
			edge.expectStatus(ticket, directory+"/live.m3u8", http.StatusNotFound)
		}
	})
}

func TestScanStaysWithinTheGrant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameCount = 400
		edge := startTestEdge(t, newKeyframeSource(frameCount), ampleCapacity)
		ticket, startTime := edge.issueTicket(), time.Now()
		for sequence := range frameCount {
			edge.expectStatus(ticket, fmt.Sprintf("iframes-0/%d.ts", sequence+1), http.StatusOK)
		}
		const burstSeconds, frameSeconds = burstSegmentCount * minVariantCount * 2, keyframePacketCount * 188 * 8 / 100e3
		testutil.ExpectNear(t, "seconds of the scan", time.Since(startTime).Seconds(), (frameCount*frameSeconds-burstSeconds)/maxDownloadSpeed, 2)
	})
}
