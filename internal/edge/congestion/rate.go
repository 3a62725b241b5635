package congestion

import "time"

// Rate is a data rate in bit/s, including headers.
type Rate float64

// ByteCount is an amount of data. It is fractional where it is an estimate.
type ByteCount float64

const (
	bitsPerByte = 8
	// MinRate keeps feedback flowing on the worst link.
	MinRate = 64e3
)

// NewRate returns the rate that passes count in duration.
func NewRate(count ByteCount, duration time.Duration) Rate {
	return Rate(bitsPerByte * float64(count) / duration.Seconds())
}

// GetDuration returns the time that count takes at r.
func (r Rate) GetDuration(count ByteCount) time.Duration {
	return time.Duration(bitsPerByte * float64(count) / float64(r) * float64(time.Second))
}

// GetByteCount returns what r passes in duration.
func (r Rate) GetByteCount(duration time.Duration) ByteCount {
	return ByteCount(float64(r) / bitsPerByte * duration.Seconds())
}
