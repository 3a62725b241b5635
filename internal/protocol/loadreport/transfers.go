package loadreport

import (
	"slices"
	"time"
)

// See journal/shield-transfer-times.md for these values.
const (
	// SlowTransferDuration is how long a shield may take to deliver a live segment. It is more than half of a viewer's margin.
	SlowTransferDuration = 900 * time.Millisecond
	// SlowTransferMemory is the time for which a slow transfer counts. On a lossy link only some transfers are slow.
	SlowTransferMemory = 10 * time.Second
	// MinSpeedup is the ratio of transfer durations from which one edge is measurably faster than another.
	MinSpeedup = 3
	// ComparisonWindow is the time before a slow transfer from which the other edges' transfers are compared with it. It spans two segments.
	ComparisonWindow = 4 * time.Second
	// MaxTransferCount bounds Report.Transfers.
	MaxTransferCount = 128

	// transferMemory covers the time around each slow transfer of another edge.
	transferMemory = 2 * SlowTransferMemory
	// durationResolution makes the transfers of a healthy link equally long, so that one element describes them all.
	durationResolution = 100 * time.Millisecond
)

// Transfer is one attempt to fetch a live segment from a shield, whether it succeeded or not.
type Transfer struct {
	Shield string `json:"shield"`
	// Duration excludes the time in which the shield reported that it waited for the origin.
	Duration time.Duration `json:"duration"`
	// Age is the time from the end of the transfer to the report. It is 0 while the transfer is in progress.
	Age time.Duration `json:"age"`
}

// TransferHistory keeps those transfers from one shield that are longer than all later ones.
// They determine the longest transfer since any recent time. The zero value is empty. It is not safe for concurrent use.
type TransferHistory struct{ transfers []endedTransfer }

type endedTransfer struct {
	endTime  time.Time
	duration time.Duration
}

// RecordTransfer adds a transfer. endTime must not precede that of the previous call.
func (h *TransferHistory) RecordTransfer(endTime time.Time, duration time.Duration) {
	h.transfers = slices.DeleteFunc(h.transfers, func(earlier endedTransfer) bool {
		return earlier.duration/durationResolution <= duration/durationResolution || endTime.Sub(earlier.endTime) >= transferMemory
	})
	h.transfers = append(h.transfers, endedTransfer{endTime, duration})
}

// ListTransfers returns the recent transfers as those of shield, with their ages at now.
func (h *TransferHistory) ListTransfers(now time.Time, shield string) (transfers []Transfer) {
	for _, transfer := range h.transfers {
		if age := max(now.Sub(transfer.endTime), 0); age < transferMemory {
			transfers = append(transfers, Transfer{Shield: shield, Duration: transfer.duration, Age: age})
		}
	}
	return transfers
}

// FindLongestTransfer returns the longest duration among the transfers of at most maxAge from shield.
// If there is none, those from the other shields stand in. Without those it returns 0.
func FindLongestTransfer(transfers []Transfer, shield string, maxAge time.Duration) time.Duration {
	var fromShield, fromAnyShield time.Duration
	hasShield := false
	for _, transfer := range transfers {
		if transfer.Age > maxAge {
			continue
		}
		if fromAnyShield = max(fromAnyShield, transfer.Duration); transfer.Shield == shield {
			fromShield, hasShield = max(fromShield, transfer.Duration), true
		}
	}
	if hasShield {
		return fromShield
	}
	return fromAnyShield
}
