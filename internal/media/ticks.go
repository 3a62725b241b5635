package media

import (
	"math"
	"time"
)

// ConvertTicks returns the duration of ticks, of which a second has timeScale.
func ConvertTicks(ticks, timeScale int64) time.Duration {
	return time.Duration(ticks/timeScale)*time.Second + time.Duration(ticks%timeScale)*time.Second/time.Duration(timeScale)
}

// ConvertToTicks is the inverse of ConvertTicks, and rounds to the nearest tick.
func ConvertToTicks(duration time.Duration, timeScale int64) int64 {
	return int64(duration/time.Second)*timeScale + int64(math.Round((duration%time.Second).Seconds()*float64(timeScale)))
}
