package dashboard

import (
	"time"

	"github.com/bolero-sports/spillway/internal/operations/overview"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
)

// shieldRates measures how many segment requests the shields receive, and how many they pass to the origin.
type shieldRates struct {
	// readings holds, for each shield that responded to the last poll, its counters since it started, over qoe.Window.
	readings map[string][]shieldReading
}

type shieldReading struct {
	startTime, readTime      time.Time
	requestCount, fetchCount uint64
}

func (s *shieldRates) addNodes(nodes []overview.Node, now time.Time) {
	previous := s.readings
	s.readings = map[string][]shieldReading{}
	for _, node := range nodes {
		if node.Shield == nil {
			continue
		}
		live, replay := node.Shield.LiveCache, node.Shield.ReplayCache
		reading := shieldReading{startTime: node.StartTime, readTime: now, fetchCount: live.LoadCount + replay.LoadCount}
		reading.requestCount = reading.fetchCount + live.HitCount + live.MergedCount + replay.HitCount + replay.MergedCount
		readings := previous[node.Name]
		if len(readings) > 0 && !readings[0].startTime.Equal(node.StartTime) {
			readings = nil
		}
		s.readings[node.Name] = appendBounded(readings, reading, int(qoe.Window/pollInterval)+1)
	}
}

// computeRates returns counts per second, which are unknown until a shield has responded twice.
func (s *shieldRates) computeRates() (requests, fetches overview.Figure) {
	isKnown := false
	for _, readings := range s.readings {
		if first, last := readings[0], readings[len(readings)-1]; last.readTime.After(first.readTime) {
			seconds := last.readTime.Sub(first.readTime).Seconds()
			requests += overview.Divide(float64(last.requestCount)-float64(first.requestCount), seconds)
			fetches += overview.Divide(float64(last.fetchCount)-float64(first.fetchCount), seconds)
			isKnown = true
		}
	}
	if !isKnown {
		return overview.NewUnknownFigure(), overview.NewUnknownFigure()
	}
	return requests, fetches
}
