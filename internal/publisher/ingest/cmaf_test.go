package ingest

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
)

func encodeSelfInitializingSegment(t *testing.T, brand string) []byte {
	const brandOffset = 8
	body := slices.Concat(encodeInitSection(t, 160), testTrack{name: "v", width: 160}.encodeSegment(t, cutPeriod("p", 0, segmentTicks)[0]))
	copy(body[brandOffset:], brand)
	return body
}

func TestCMAFTrackIsRefusedAtItsFirstFragment(t *testing.T) {
	t.Parallel()
	options, _ := newTestOptions(t)
	url, _ := startServer(t, options)
	for name, brand := range map[string]string{"video.cmfv": "iso6", "@1/VIDEO1.CMFV": "iso6", "video.mp4": "iso6", "track": "iso6", "video_720p.mp4": "cmfc"} {
		// The upload does not end before the response.
		rest, writer := io.Pipe()
		code, text := sendRequest(t, http.MethodPost, url+"/ingest/final/"+name, "Bearer "+testToken, io.MultiReader(bytes.NewReader(encodeSelfInitializingSegment(t, brand)), rest))
		if _ = writer.Close(); code != http.StatusBadRequest || !strings.Contains(text, errCMAFIngest.Error()) {
			t.Errorf("%s got %d %q, expected status 400 and %q", name, code, text, errCMAFIngest)
		}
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
