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
	minStartSegments, maxStartSegments = 0.1, coldStartSegments
	// minStartFraction of the first segment must follow the start position, so that the second arrives in time.
	minStartFraction = 0.5
	// coldStartSegments cover the 1 s after which a lost SYN is repeated, and the round trips that follow it.
	coldStartSegments = 0.65
	// lateTargetCount target durations after the newest save, a live player is about to run out of media.
	lateTargetCount = 1.5
	// A player that joins a late stream plays at least minLateStartSegments, so that it shows a picture.
	minLateStartSegments = 0.2
)

// FormatStartTag returns the line that starts playback replayOffset behind the live point.
func FormatStartTag(replayOffset time.Duration) string {
	return fmt.Sprintf("#EXT-X-START:TIME-OFFSET=%.3f\n", -replayOffset.Seconds())
}

// IsStreamLate reports whether the entry after newest, which has age, is overdue.
func IsStreamLate(newest *media.Entry, age time.Duration) bool {
	return !newest.IsEnd && age.Seconds() > lateTargetCount*newest.TargetDuration.Seconds()
}

// ChooseLivePosition returns the media time at which a live player starts inside the lag limit. age is the time since newest was due.
// roundTrip is that of the player's connection, or 0 if it is unknown. By itself, a player would pass the limit by age.
func ChooseLivePosition(newest *media.Entry, age, roundTrip time.Duration) time.Duration {
	return newest.GetEnd() - time.Duration(CountLiveStartSegments(newest, age, roundTrip)*float64(newest.TargetDuration))
}

// CountLiveStartSegments returns the distance from that position to the end of newest, in segment durations.
func CountLiveStartSegments(newest *media.Entry, age, roundTrip time.Duration) float64 {
	startSegments := min(max((startRoundTripCount*roundTrip-lagGracePeriod).Seconds()/newest.TargetDuration.Seconds(), minStartSegments), maxStartSegments)
	if IsStreamLate(newest, age) {
		return countStartSegments(newest, age, min(startSegments, minStartFraction))
	}
	return max(countStartSegments(newest, age, startSegments), 1+minStartFraction)
}

// ChooseColdPosition is ChooseLivePosition for a player on a radio link whose first frame also waits for a second connection, that of its audio.
func ChooseColdPosition(newest *media.Entry, age time.Duration) time.Duration {
	return newest.GetEnd() - time.Duration(countStartSegments(newest, age, coldStartSegments)*float64(newest.TargetDuration))
}

func countStartSegments(newest *media.Entry, age time.Duration, startSegments float64) float64 {
	ageSegments := max(age.Seconds()/newest.TargetDuration.Seconds(), 0)
	if IsStreamLate(newest, age) {
		// A backlog can follow at any time, and a player passes it only once its buffer is empty.
		return max(media.MaxLiveLagSegments-startSegments-ageSegments, minLateStartSegments)
	}
	segmentCount := media.MaxLiveLagSegments - startSegments - min(ageSegments, 1)
	if whole, fraction := math.Modf(segmentCount); fraction < minStartFraction && whole > 1 {
		return whole
	}
	return segmentCount
}

// GetSlowLinkRate returns the goodput in bit/s that is assumed of a radio link before it has been measured. A low ladder shows that links are slower.
func GetSlowLinkRate(entry *media.Entry) float64 {
	const maxRate, lowestRenditionFactor = 2.5e6, 6.25
	return min(maxRate, lowestRenditionFactor*float64(max(entry.Renditions[0].Bitrate, 1)))
}

// GetMaxLag returns how far a player may be behind the end of entry when that is saved.
func GetMaxLag(entry *media.Entry) time.Duration {
	return media.MaxLiveLagSegments*entry.TargetDuration + lagGracePeriod
}

// FormatPositionTag returns the line that starts a live player at position, in a playlist that ends with newest.
func FormatPositionTag(newest *media.Entry, position time.Duration) string {
	if newest.IsEnd {
		return ""
	}
	return fmt.Sprintf("#EXT-X-START:TIME-OFFSET=%.3f,PRECISE=YES\n", (position - newest.GetEnd()).Seconds())
}
