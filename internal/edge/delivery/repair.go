package delivery

import (
	"math"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/protocol/fec"
)

const (
	fixedRepairShare = 0.2
	// A block may need another round of repair with urgentFailure probability
	// before the viewer's first segment, and with routineFailure afterwards.
	urgentFailure, routineFailure = 0.001, 0.25
)

// computeRepairCount returns the repair symbols that accompany sourceCount
// symbols. isTail says that feedback on them would come after the transfer's end.
func computeRepairCount(mode config.RepairMode, sourceCount int, loss float64, isTail, isUrgent bool) int {
	switch {
	case mode == config.RepairFixed:
		return int(math.Ceil(fixedRepairShare * float64(sourceCount)))
	case mode == config.RepairFeedback || mode == config.RepairTail && !isTail:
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
