// Package wallclock follows the steps of the system's wall clock.
package wallclock

import "time"

// RefreshReading returns instant with the wall reading that the clock's present setting gives it. A time that is computed from an
// earlier time.Now keeps the setting of that call. An instant without a monotonic reading keeps its wall reading.
func RefreshReading(instant time.Time) time.Time {
	now := time.Now()
	return now.Add(instant.Sub(now))
}
