package ingest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// checkTracksAfterOutage fails the tracks in failedTracks from start until the segments before 10 have left the playlist.
// The advertisements begin at the segments 5 and secondIndex. All tracks must air from segment 10 on, and the others from 0 on if video has continued.
func checkTracksAfterOutage(t *testing.T, failedTracks string, start time.Duration, secondIndex int) (err error) {
	const end, firstListedIndex = 40100 * time.Millisecond, 10
	synctest.Test(t, func(t *testing.T) {
		var faults []serverFault
		for track := range strings.FieldsSeq(failedTracks) {
			faults = append(faults, serverFault{faultFails, track, start, end})
		}
		model := &serverModel{servers: []modelServer{{encoder: 1, faults: faults}}, editFile: insertAdvertisements(5, secondIndex), startTime: time.Now().Add(-4300 * time.Millisecond)}
		p := startFormatPublisher(t)
		stop := p.startPull(model, "final", "master.m3u8")
		time.Sleep(modelSegmentCount*modelSegmentDuration + 30*time.Second)
		stop()
		segments := p.listPulledSegments()
		for track := range strings.FieldsSeq(pulledTracks) {
			index := firstListedIndex
			if !strings.Contains(failedTracks, track) && !strings.Contains(failedTracks, "high") {
				index = 0
			}
			for ; index < modelSegmentCount && err == nil; index++ {
				if !slices.Contains(segments[track], modelEncoderStride+index) {
					err = fmt.Errorf("%s lacks the segment %d: got %v", track, index, segments)
				}
			}
		}
	})
	return err
}

func TestPullKeepsAllTracksAfterAnOutageAcrossAdvertisements(t *testing.T) {
	t.Parallel()
	// From 11 s, the tracks miss the whole first advertisement, and from 15 s its end.
	// The backlog begins within an advertisement at 8. One at 13 is older than maxLateness, and one at 19 is not.
	for _, testCase := range []struct {
		failedTracks              string
		startSeconds, secondIndex int
	}{{"low high", 11, 19}, {"low high", 15, 13}, {"low high", 15, 19}, {"low", 11, 13}, {"low", 11, 8}, {"audio", 15, 8}} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			t.Parallel()
			testutil.RequireSuccess(t, checkTracksAfterOutage(t, testCase.failedTracks, time.Duration(testCase.startSeconds)*time.Second, testCase.secondIndex))
		})
	}
}

// The model's playlists have no EXT-X-DISCONTINUITY-SEQUENCE, and without a second advertisement nothing in them shows a splice.
func TestPullKeepsAudioIfVideoMissesTheEndOfTheLastAdvertisement(t *testing.T) {
	t.Parallel()
	testutil.ExpectFailure(t, "missed-advertisement-loses-tracks", "audio lacks the segment", func() error { return checkTracksAfterOutage(t, "low high", 15*time.Second, modelSegmentCount) })
}
