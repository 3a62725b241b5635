package video_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// Audio frames of another duration leave a discontinuity at half of the segment boundaries.
// In multiplexed fMP4, a browser then drops video until the next key frame, behind any server.
func TestPlayerMatrixWithMixedSampleRatesInFMP4(t *testing.T) {
	skipWithoutMatrix(t)
	reserveCores(t)
	fault := matrixFaults[slices.IndexFunc(matrixFaults, func(fault matrixFault) bool { return fault.name == "full_edge" })]
	c := newMatrixCase(t, fault, media.ContainerFMP4, true)
	c.mixesSampleRates = true
	c.startEncoder()
	c.waitForLiveWindow()
	browser, servers := c.openStockPage(), c.startPlainServers()
	c.controls = append(c.controls, servers)
	players := map[string]*runningPlayer{
		"spillway": c.startPlayer(findStockPlayer("hls.js"), c.JoinURL, browser), "plain": c.startPlayer(findStockPlayer("hls.js"), servers.getJoinURL(), browser),
	}
	time.Sleep(settlingTime)
	faultTime := time.Now()
	fault.start(c)
	time.Sleep(time.Until(faultTime.Add(observationTime)))
	for name, player := range players {
		result := c.reportOutcome(player, name, faultTime)
		t.Run(name, func(t *testing.T) {
			if result.longestFreeze <= maxFreeze && result.decodeErrorCount == 0 {
				t.Skip("the intermittent bug did not show")
			}
			testutil.ExpectFailure(t, "browser-freezes-at-change-of-sample-rate", `^hls.js freezes [12]\.\d s`, func() error { return fmt.Errorf("hls.js %s", result) })
		})
	}
}
