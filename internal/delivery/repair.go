package delivery

import (
	"math"

	"github.com/bolero-sports/spillway/internal/fec"
)

// RepairMode selects the repair symbols that are sent before the viewer asks
// for them. Every mode also sends what feedback reports as missing.
// journal/repair-share.md compares them.
type RepairMode string

const (
	// RepairTail protects the blocks of a transfer's last round trip, for the viewer's own loss. It is the default.
	RepairTail RepairMode = "tail"
	// RepairSized protects every block for the viewer's own loss. It costs more and
	// ends transfers no earlier; it is a baseline.
	RepairSized RepairMode = "sized"
	// RepairFixed adds fixedRepairShare to every block. It is a baseline.
	RepairFixed RepairMode = "fixed"
	// RepairFeedback sends no repair in advance. It has the least overhead, and is
	// off because most lossy joins then take another round trip.
	RepairFeedback RepairMode = "feedback"
)

const (
	fixedRepairShare = 0.2
	// A block may need another round of repair with urgentFailure probability
	// before the viewer's first segment, and with routineFailure afterwards.
	urgentFailure, routineFailure = 0.01, 0.15
)

// computeRepairCount returns the repair symbols that accompany sourceCount
// symbols. isTail says that feedback on them would come after the transfer's end.
func (mode RepairMode) computeRepairCount(sourceCount int, loss float64, isTail, isUrgent bool) int {
	switch {
	case mode == RepairFixed:
		return int(math.Ceil(fixedRepairShare * float64(sourceCount)))
	case mode == RepairFeedback || mode == RepairTail && !isTail:
		return 0
	case isUrgent:
		return computeBinomialRepair(sourceCount, loss, urgentFailure)
	default:
		return computeBinomialRepair(sourceCount, loss, routineFailure)
	}
}

// computeBinomialRepair returns the fewest extra symbols with which sourceCount
// symbols arrive, at independent loss, with probability 1 - failure or more.
func computeBinomialRepair(sourceCount int, loss, failure float64) int {
	// The number of losses before the sourceCount-th arrival is negative binomial.
	term := math.Pow(1-loss, float64(sourceCount))
	repairCount := 0
	for success := term; success < 1-failure && repairCount < fec.RepairCount; success += term {
		term *= float64(sourceCount+repairCount) / float64(repairCount+1) * loss
		repairCount++
	}
	return repairCount
}
