package hlsformat

import (
	"fmt"
	"math"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
)

const (
	// A player keeps the time from its join to its first frame as lag. On a lossy link that takes up to startRoundTripCount round trips.
	startRoundTripCount = 20
	// lagGracePeriod is how long a viewer may be beyond the lag limit after a save.
	lagGracePeriod = 500 * time.Millisecond
	// For the rest of its start time, a player begins between minStartSegments and maxStartSegments below that limit.
	minStartSegments, maxStartSegments = 0.1, 0.5
	// minStartFraction of the first segment must follow the start position, so that the second arrives in time.
	minStartFraction = 0.5
)

// FormatStartTag returns the line that starts playback replayOffset behind the live point.
func FormatStartTag(replayOffset time.Duration) string {
	return fmt.Sprintf("#EXT-X-START:TIME-OFFSET=%.3f\n", -replayOffset.Seconds())
}

// FormatLiveStartTag returns the line that starts a live player at ChooseLivePosition.
// Without it a player starts three target durations before the end of the playlist, and so passes the lag limit by age.
func FormatLiveStartTag(newest *media.Entry, age, roundTrip time.Duration) string {
	return FormatPositionTag(newest, ChooseLivePosition(newest, age, roundTrip))
}

// ChooseLivePosition returns the media time at which a live player starts inside the lag limit. age is the time since newest was due.
// roundTrip is that of the player's connection, or 0 if it is unknown.
func ChooseLivePosition(newest *media.Entry, age, roundTrip time.Duration) time.Duration {
	return newest.GetEnd() - time.Duration(CountLiveStartSegments(newest, age, roundTrip)*float64(newest.TargetDuration))
}

// CountLiveStartSegments returns the distance from that position to the end of newest, in segment durations.
func CountLiveStartSegments(newest *media.Entry, age, roundTrip time.Duration) float64 {
	startSegments := min(max((startRoundTripCount*roundTrip-lagGracePeriod).Seconds()/newest.TargetDuration.Seconds(), minStartSegments), maxStartSegments)
	segmentCount := media.MaxLiveLagSegments - startSegments - min(max(age.Seconds()/newest.TargetDuration.Seconds(), 0), 1)
	if whole, fraction := math.Modf(segmentCount); fraction < minStartFraction {
		return whole
	}
	return segmentCount
}

// FormatPositionTag returns the line that starts a live player at position, in a playlist that ends with newest.
func FormatPositionTag(newest *media.Entry, position time.Duration) string {
	if newest.IsEnd {
		return ""
	}
	return fmt.Sprintf("#EXT-X-START:TIME-OFFSET=%.3f,PRECISE=YES\n", (position - newest.GetEnd()).Seconds())
}
