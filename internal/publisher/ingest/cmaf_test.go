package ingest

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func encodeSelfInitializingSegment(t *testing.T, brand string) []byte {
	const brandOffset = 8
	body := slices.Concat(encodeInitSection(t, 160), testTrack{name: "v", width: 160}.encodeSegment(t, cutPeriod("p", 0, segmentTicks)[0]))
	copy(body[brandOffset:], brand)
	return body
}

func TestCMAFTrackIsRecognizedByItsName(t *testing.T) {
	for name, brand := range map[string]string{
		"Streams(video.cmfv)": "iso6", "live.isml/streams(video)/1.cmfv": "iso6", "video.cmfv": "iso6", "@1/VIDEO1.CMFV": "iso6", "video.mp4": "iso6", "track": "iso6", "video_720p.mp4": "cmfc",
	} {
		synctest.Test(t, func(t *testing.T) {
			p := startFormatPublisher(t)
			p.expectAccepted(name, encodeSelfInitializingSegment(t, brand))
			if time.Sleep(time.Second); len(p.sink.listSubmissions()) != 1 {
				t.Errorf("%s has given %d entries, expected 1 without any playlist", name, len(p.sink.listSubmissions()))
			}
		})
	}
}

func TestSelfInitializingSegmentIsNoCMAFTrack(t *testing.T) {
	t.Parallel()
	options, _ := newTestOptions(t)
	url, _ := startServer(t, options)
	sendRequest(t, http.MethodPut, url+"/ingest/final/index.m3u8", "Bearer "+testToken, strings.NewReader("#EXTM3U\n#EXTINF:2,\n0.cmfv\n"))
	for name, brand := range map[string]string{"1.cmfv": "cmfc", "segment0.mp4": "cmfc", "0_video.mp4": "iso6", "segment.mp4?n=0": "iso6"} {
		if code, text := sendRequest(t, http.MethodPut, url+"/ingest/final/"+name, "Bearer "+testToken, bytes.NewReader(encodeSelfInitializingSegment(t, brand))); code != http.StatusOK {
			t.Errorf("%s got %d %q, expected status 200", name, code, text)
		}
	}
}
