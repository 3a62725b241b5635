package hls

import "time"

// Random loss silences one viewer at a time, and a fault of the edge many at once. See journal/hls-moves.md.
const (
	// A path is lossy if over lossyFraction of its bytes are retransmissions. The weight of each measurement falls by lossyDecay with every later one.
	lossyFraction, lossyDecay = 0.01, 0.99
	// lossySilenceMargin lets TCP retransmit twice more on a lossy path.
	lossySilenceMargin = 2 * time.Second
	// The edge is at fault if several of its viewers, and at least sharedSilenceFraction, are silent.
	sharedSilenceFraction = 0.1
)

// silenceDetector decides whether the edge has lost a viewer from which it hears nothing.
type silenceDetector struct {
	// startTime is zero unless the viewer is silent.
	startTime time.Time
	// The retransmissions of the current silence are in pendingLostLength, since they say nothing of the path's usual loss.
	acknowledgedLength, lostLength, pendingLostLength float64
}

func (d *silenceDetector) addMeasurement(acknowledgedLength, lostLength int) {
	if d.pendingLostLength += float64(lostLength); acknowledgedLength > 0 {
		d.acknowledgedLength = lossyDecay*d.acknowledgedLength + float64(acknowledgedLength)
		d.lostLength, d.pendingLostLength = lossyDecay*d.lostLength+d.pendingLostLength, 0
	}
}

func (d *silenceDetector) setSilent(now time.Time, isSilent bool) {
	if !isSilent {
		d.startTime = time.Time{}
	} else if d.startTime.IsZero() {
		d.startTime = now
	}
}

// isViewerLost takes the result of detectSharedSilence.
func (d *silenceDetector) isViewerLost(now time.Time, isShared bool) bool {
	isLossy := d.lostLength > lossyFraction*d.acknowledgedLength
	return !d.startTime.IsZero() && (isShared || !isLossy || now.Sub(d.startTime) >= lossySilenceMargin)
}

// detectSharedSilence updates the silence of each of sessions, and reports whether so many have just become silent that the edge is at fault.
// A fault closes no connection, whereas a tenth of the viewers can leave within lossySilenceMargin.
func detectSharedSilence(now time.Time, sessions []*session) bool {
	var admittedCount, silentCount float64
	for _, s := range sessions {
		s.mutex.Lock()
		isSilent := !s.isIdle && s.isSilent(now)
		if s.path.silence.setSilent(now, isSilent); isSilent && !s.presence.hasClosedConnection() && now.Sub(s.path.silence.startTime) < lossySilenceMargin {
			silentCount++
		}
		if !s.isIdle {
			admittedCount++
		}
		s.mutex.Unlock()
	}
	return silentCount > 1 && silentCount >= sharedSilenceFraction*admittedCount
}
