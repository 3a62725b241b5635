package loadgen

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/config/units"
)

const (
	// receivingShare is the share of viewers that is expected to be in the middle of a transfer at once.
	receivingShare = 0.75
	// bytesPerVisit covers a visit in the whole schedule and in its shard's copy.
	bytesPerVisit = 112
)

// ErrAudienceTooLarge means that the generator would exhaust the machine's memory.
var ErrAudienceTooLarge = errors.New("the audience does not fit in this machine's memory")

// CheckMemory returns ErrAudienceTooLarge if the schedule and the segment buffers alone,
// which the generator makes resident at its start, exceed the physical memory.
func CheckMemory(plan *scenario.Scenario, regionShares []float64) error {
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return os.NewSyscallError("sysinfo", err)
	}
	totalBytes := float64(system.Totalram) * float64(system.Unit)
	neededBytes := estimateBufferBytes(plan, regionShares) + bytesPerVisit*estimateVisitCount(plan, regionShares)
	if neededBytes > totalBytes {
		return fmt.Errorf("%w: it needs %.0f GiB of %.0f GiB", ErrAudienceTooLarge, neededBytes/float64(units.GiB), totalBytes/float64(units.GiB))
	}
	return nil
}

// estimateBufferBytes returns the expected size of the segment buffers at the audience's peak.
func estimateBufferBytes(plan *scenario.Scenario, regionShares []float64) float64 {
	// bytesPerViewer is indexed by group, and counts only the local part of it.
	var bytesPerViewer []float64
	// The sum of the curves peaks at one of their points, or at the end.
	peakTimes := []time.Duration{plan.Duration}
	for index := range plan.Audience {
		group := &plan.Audience[index]
		bytesPerViewer = append(bytesPerViewer, computeRegionWeights(plan, group, regionShares).getTotal()*computeMeanBufferSize(plan, group))
		for _, point := range group.Viewers {
			peakTimes = append(peakTimes, min(point.At, plan.Duration))
		}
	}
	var peakBytes float64
	for _, now := range peakTimes {
		var byteCount float64
		for index := range plan.Audience {
			byteCount += plan.Audience[index].GetViewerCount(now) * bytesPerViewer[index]
		}
		peakBytes = max(peakBytes, byteCount)
	}
	// The edges' capacity limits what all viewers together receive in one segment duration.
	var capacityBytes float64
	for _, edge := range plan.Nodes[:plan.EdgeCount] {
		capacityBytes += edge.Capacity.GetBytesPerSecond() * plan.Channels[0].SegmentDuration.Seconds()
	}
	// HLS viewers have buffers of their own, on the heap.
	var nativeShare float64
	for _, link := range plan.Links {
		nativeShare += link.Share * (1 - link.HLSShare)
	}
	return receivingShare * min(capacityBytes, nativeShare*peakBytes)
}

// computeMeanBufferSize returns the buffer for the highest rendition, averaged over the group's channels.
func computeMeanBufferSize(plan *scenario.Scenario, group *scenario.Group) (size float64) {
	for index := range plan.Channels {
		channel := &plan.Channels[index]
		channelSize := float64(getSegmentBufferSize(channel, len(channel.Renditions)-1))
		if index == group.Channel {
			return channelSize
		}
		size += channel.Share * channelSize
	}
	return size
}

// estimateVisitCount returns about the number of visits that drawVisits returns.
func estimateVisitCount(plan *scenario.Scenario, regionShares []float64) (count float64) {
	for index := range plan.Audience {
		group := &plan.Audience[index]
		// turnoverRate is the visits per second that one viewer's departures and channel switches start.
		var turnoverRate float64
		for _, mean := range []time.Duration{group.MeanSessionDuration, group.MeanChannelSwitchInterval} {
			if mean > 0 {
				turnoverRate += 1 / mean.Seconds()
			}
		}
		localShare := computeRegionWeights(plan, group, regionShares).getTotal()
		var previousViewerCount float64
		for now := time.Duration(0); now <= plan.Duration; now += time.Second {
			viewerCount := localShare * group.GetViewerCount(now)
			count += max(0, viewerCount-previousViewerCount) + viewerCount*turnoverRate
			previousViewerCount = viewerCount
		}
	}
	return count
}
