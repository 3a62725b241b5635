package report

import (
	"fmt"

	"github.com/bolero-sports/spillway/internal/bench/checker"
)

// The limits of a valid run.
const (
	maxJoinLatenessMilliseconds = 20
	maxDropRatio                = 0.001
	// maxGeneratorDelay is the shortest time bound of the promises. A longer delay can cause or hide a violation.
	maxGeneratorDelay = checker.LiveLagGracePeriod
)

func (h *Health) getDropRatio() float64 {
	return float64(h.DroppedDatagramCount) / float64(max(1, h.DatagramCount))
}

// listInvalidReasons describes each limit that h exceeds, in a sentence that begins with generatorName.
func (h *Health) listInvalidReasons(generatorName string) (reasons []string) {
	if lateness := h.JoinLateness.Summarize(); lateness != nil && lateness.P99 > maxJoinLatenessMilliseconds {
		reasons = append(reasons, fmt.Sprintf("%s started joins %.1f ms late at p99, above %d ms", generatorName, lateness.P99, maxJoinLatenessMilliseconds))
	}
	if delay := max(h.JoinLateness.max, h.DeliveryLag.max, h.PacketLag.max); delay > float64(maxGeneratorDelay.Milliseconds()) {
		reasons = append(reasons, fmt.Sprintf("%s was up to %.0f ms late, above %d ms", generatorName, delay, maxGeneratorDelay.Milliseconds()))
	}
	if dropRatio := h.getDropRatio(); dropRatio > maxDropRatio {
		reasons = append(reasons, fmt.Sprintf("%s's sockets dropped %.2f%% of datagrams, above %g%%", generatorName, 100*dropRatio, 100*maxDropRatio))
	}
	if h.UnopenedSocketCount > 0 {
		reasons = append(reasons, fmt.Sprintf("%s had no file descriptor for %d connections; raise the hard limit of ulimit -n", generatorName, h.UnopenedSocketCount))
	}
	return reasons
}

// CheckMachineHealth invalidates a valid report if one machine's generator exceeds a limit, which the totals of many machines can hide.
func (r *Report) CheckMachineHealth(machineIndex int, health *Health) {
	if reasons := health.listInvalidReasons(fmt.Sprintf("the generator of machine %d", machineIndex)); r.Valid && len(reasons) > 0 {
		r.Invalidate(reasons[0])
	}
}
