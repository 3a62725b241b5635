package check

import (
	"slices"
	"time"

	"github.com/bolero-sports/spillway/test/campaign/record"
)

// maxRecordingDelay is how long after its start an upload may have been recorded.
const maxRecordingDelay = 100 * time.Millisecond

// stopsSaving lists the faults during which a replica cannot sync a new segment and confirm it.
var stopsSaving = []record.FaultKind{
	record.FaultKill, record.FaultTerminate, record.FaultPause, record.FaultPowerLoss, record.FaultDestroy, record.FaultIsolate,
	record.FaultDropInbound, record.FaultDropOutbound, record.FaultOldDisk, record.FaultEmptyDisk, record.FaultCorruptDisk, record.FaultHungDisk,
	record.FaultOtherDeployment, record.FaultOtherTimeline, record.FaultOtherReplica, record.FaultAbandon,
}

// checkQuorum requires that no entry is first uploaded and acknowledged while two replicas cannot save it.
func (c *checker) checkQuorum() {
	for entry, uploadTime := range c.timeline.firstUploadTimes {
		period := record.Interval{Start: uploadTime - maxRecordingDelay, End: uploadTime}
		if c.countStoppedReplicas(period) < 2 {
			continue
		}
		c.CaseCounts[Quorum]++
		saved, isSaved := c.timeline.firstAcknowledgements[entry]
		if period.End = saved.Time; isSaved && c.countStoppedReplicas(period) >= 2 {
			c.addViolation(Quorum, saved.Time, "%s %d was acknowledged under faults %v", entry.channel, entry.sequence, c.listFaults(period))
		}
	}
}

// countStoppedReplicas returns the number of replicas that could not save anything during all of period.
func (c *checker) countStoppedReplicas(period record.Interval) int {
	count := 0
	for _, fault := range c.run.Faults {
		if fault.Role == record.RoleOrigin && slices.Contains(stopsSaving, fault.Kind) && fault.Applied.Start <= period.Start && period.End <= fault.Applied.End {
			count++
		}
	}
	return count
}
