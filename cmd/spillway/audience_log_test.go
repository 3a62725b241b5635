package main

import (
	"slices"
	"testing"

	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestSteeringLogsAViewerThatResumes(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startDeployment(t)
	viewer := d.startViewer()
	viewer.waitForSegment()
	d.requireCommand("drain", d.findEdgeName(viewer))
	testutil.WaitUntil(t, "steering has logged the arrival", func() bool {
		status := d.getStatus("steering-1")
		status.DecodeDetails()
		return status.Steering != nil && slices.ContainsFunc(status.Steering.Audience.Changes, func(change steering.AudienceChange) bool { return change.ResumedCount > 0 })
	})
}
