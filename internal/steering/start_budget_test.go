package steering

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

func newFileRequest(file string) *http.Request {
	request := httptest.NewRequest(http.MethodGet, "/", nil)
	request.SetPathValue("rendition", "0")
	request.SetPathValue("file", file)
	return request
}

func TestStartPathwayGivesOneTicketOneViewersShare(t *testing.T) {
	var budget startBudget
	now := time.Now()
	budget.setMediaBudget(now, 3e9)
	for file, expectedCount := range map[string]int{"7.ts": maxStartSegmentCount, "live.m3u8": maxStartFileCount} {
		for session := range wire.SessionID(2) {
			count := 0
			for range 1000 {
				if budget.chargeFile(now, session, newFileRequest(file), 100_000) {
					count++
				}
			}
			if count != expectedCount {
				t.Errorf("session %d got %s %d times, expected %d", session, file, count, expectedCount)
			}
		}
	}
}

func TestStartPathwayStaysWithinTheMediaBudget(t *testing.T) {
	const segmentLength, duration = 100_000, 10 * time.Second
	var budget startBudget
	startTime, session := time.Now(), wire.SessionID(0)
	for _, mediaBudget := range []float64{100e6, 0, 1e6, 10e6} {
		budget.setMediaBudget(startTime, mediaBudget)
		byteCount, isOffered := 0, budget.hasRoom(startTime, segmentLength)
		for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Millisecond {
			if session++; budget.chargeFile(startTime.Add(elapsed), session, newFileRequest("7.ts"), segmentLength) {
				byteCount += segmentLength
			}
		}
		rate, isExpected := 8*float64(byteCount)/duration.Seconds(), mediaBudget > 1e6
		if rate > 0.75*mediaBudget || isOffered != isExpected || isExpected && rate < 0.6*mediaBudget {
			t.Errorf("with a budget of %.0f bit/s, the pathway sent %.0f bit/s, and isOffered is %t", mediaBudget, rate, isOffered)
		}
		startTime = startTime.Add(2 * duration)
	}
}
