package ingest

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// repeatAdvertisement gives the segments 8 to 10 the bytes of an advertisement at the segments 4 to 6.
func repeatAdvertisement(request *http.Request, elapsed time.Duration, body []byte) []byte {
	request = request.Clone(request.Context())
	for index := 8; index <= 10; index++ {
		request.URL.Path = strings.Replace(request.URL.Path, fmt.Sprintf("/%d.m4s", index), fmt.Sprintf("/%d.m4s", index-4), 1)
	}
	return insertAdvertisements(4, 8)(request, elapsed, body)
}

// checkRepeatedAdvertisement fails an undated primary after lastIndex, and returns an error unless each track has all segments once and in order.
// The locked backup lists a gap in track at gapIndex, which is at most lastIndex.
func checkRepeatedAdvertisement(t *testing.T, track string, gapIndex, lastIndex int) (err error) {
	synctest.Test(t, func(t *testing.T) {
		failure := serverFault{faultFails, "", time.Duration(lastIndex+1)*modelSegmentDuration + time.Second, modelEndTime}
		model := &serverModel{servers: []modelServer{{encoder: 1, faults: []serverFault{failure}}, {encoder: 1}}, startTime: time.Now().Add(-4300 * time.Millisecond)}
		model.editFile = func(request *http.Request, elapsed time.Duration, body []byte) []byte {
			return markGaps("/1/"+track, gapIndex, gapIndex+1)(request, elapsed, repeatAdvertisement(request, elapsed, body))
		}
		p := startFormatPublisher(t)
		defer p.startPull(model, "final", "master.m3u8")()
		time.Sleep(modelSegmentCount*modelSegmentDuration + 30*time.Second)
		expected := make([]int, modelSegmentCount)
		for index := range expected {
			expected[index] = modelEncoderStride + index
		}
		copy(expected[8:11], expected[4:7])
		for name := range strings.FieldsSeq(pulledTracks) {
			if segments := p.listPulledSegments()[name]; !slices.Equal(segments, expected) {
				err = fmt.Errorf("%s has the segments %v, expected %v", name, segments, expected)
			}
		}
	})
	return err
}

func TestPullContinuesAtABackupsGapInARepeatedAdvertisement(t *testing.T) {
	t.Parallel()
	testutil.RequireSuccess(t, checkRepeatedAdvertisement(t, "high", 2, 9))
	testutil.ExpectFailure(t, "gap-rewinds-pull-to-earlier-advertisement", "has the segments", func() error { return checkRepeatedAdvertisement(t, "high", 9, 9) })
}
