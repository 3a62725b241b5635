package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/testutil"
)

// The edge keeps its feed and can still send, but its viewer's datagrams reach the successor, which drops them.
func TestNativeViewerLeavesAnEdgeWhoseAddressHasMoved(t *testing.T) {
	const maxMoveTime = 4 * time.Second
	d := startLinkDeployment(t, 3, 10)
	d.startInside(d.router, "watch", testChannel, "--transport", "udp")
	countViewers := func(number int) int { return d.countViewers(fmt.Sprint("edge-", 1+number%3)) }
	var index int
	testutil.WaitUntil(t, "only one edge has the viewer", func() bool {
		index = (index + 1) % 3
		return countViewers(index) == 1 && countViewers(index+1)+countViewers(index+2) == 0
	})
	d.dropLeaseDatagrams(1+index, []int{1, 2, 3})
	for _, address := range d.config.Regions[0].Edges[index].ServiceAddresses {
		d.waitForHolder(address, 1+(index+1)%3, 1+(index+2)%3)
	}
	takeoverTime, absenceTime := time.Now(), time.Now()
	testutil.WaitUntil(t, "another edge has the viewer", func() bool {
		queryTime := time.Now()
		hasMoved := countViewers(index+1)+countViewers(index+2) > 0
		if !hasMoved {
			absenceTime = queryTime
		}
		return hasMoved
	})
	moveTime := absenceTime.Sub(takeoverTime)
	if t.Log("the move took at least", moveTime); moveTime > maxMoveTime {
		d.requireUnlessStarved(fmt.Errorf("the viewer moved over %v after the takeover, expected at most %v", moveTime, maxMoveTime))
	}
}
