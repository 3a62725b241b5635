package ingest

import (
	"bytes"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

var playlistEntryPattern = regexp.MustCompile(`#EXTINF:2,\n(\d+)\.m4s\n`)

// shortenPlaylist keeps the last entryCount entries of a model's media playlist without dates.
func shortenPlaylist(body []byte, entryCount int) []byte {
	entries := playlistEntryPattern.FindAllSubmatch(body, -1)
	if len(entries) <= entryCount {
		return body
	}
	for _, entry := range entries[:len(entries)-entryCount] {
		body = bytes.Replace(body, entry[0], nil, 1)
	}
	return bytes.Replace(body, fmt.Appendf(nil, "SEQUENCE:%s\n", entries[0][1]), fmt.Appendf(nil, "SEQUENCE:%s\n", entries[len(entries)-entryCount][1]), 1)
}

// checkAudioAfterMoveAtSplice fails an undated primary after segment 9, between two advertisements, and returns an error if the audio lacks a segment.
// All playlists have three entries, and the locked backup lists audio gaps from segment 8 to endGapIndex, exclusive.
func checkAudioAfterMoveAtSplice(t *testing.T, endGapIndex int) (err error) {
	synctest.Test(t, func(t *testing.T) {
		model := &serverModel{servers: []modelServer{{encoder: 1, faults: []serverFault{{faultFails, "", 21 * time.Second, modelEndTime}}}, {encoder: 1}}, startTime: time.Now().Add(-4300 * time.Millisecond)}
		model.editFile = func(request *http.Request, elapsed time.Duration, body []byte) []byte {
			return markGaps("/1/audio", 8, endGapIndex)(request, elapsed, insertAdvertisements(7, 10)(request, elapsed, shortenPlaylist(body, 3)))
		}
		p := startFormatPublisher(t)
		defer p.startPull(model, "final", "master.m3u8")()
		time.Sleep(modelSegmentCount*modelSegmentDuration + 30*time.Second)
		segments := p.listPulledSegments()["audio"]
		for segment := modelEncoderStride; segment < modelEncoderStride+modelSegmentCount && err == nil; segment++ {
			if !slices.Contains(segments, segment) {
				err = fmt.Errorf("the audio lacks the segment %d, and has %v", segment, segments)
			}
		}
	})
	return err
}

func TestPullKeepsAudioAfterAMoveBetweenTwoAdvertisements(t *testing.T) {
	t.Parallel()
	testutil.RequireSuccess(t, checkAudioAfterMoveAtSplice(t, 9))
	testutil.RequireSuccess(t, checkAudioAfterMoveAtSplice(t, 10))
}
