package delivery

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestWheelAgreesWithAListOfWakeTimes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const horizon = (wheelSlotCount - 1) * wheelResolution
		var wheel timerWheel
		var ready readyQueue
		var now time.Duration
		sessions := make([]session, 8)
		wakeTimes := map[*session]time.Duration{}
		drawSession := func() *session { return &sessions[rapid.IntRange(0, len(sessions)-1).Draw(t, "session")] }
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				s := drawSession()
				wakeTimes[s] = now + time.Duration(rapid.Int64Range(1, int64(horizon)).Draw(t, "delay"))
				wheel.putSession(s, wakeTimes[s])
			},
			"unschedule": func(*rapid.T) {
				s := drawSession()
				delete(wakeTimes, s)
				s.unschedule()
			},
			"expire": func(t *rapid.T) {
				now += time.Duration(rapid.Int64Range(0, int64(2*horizon)).Draw(t, "step"))
				wheel.expireSessions(now, &ready)
				for s, wakeTime := range wakeTimes {
					if isReady := s.readyQueue != nil; isReady && wakeTime > now || !isReady && wakeTime+wheelResolution <= now {
						t.Fatalf("at %v, a session with wake time %v has ready = %t", now, wakeTime, isReady)
					}
				}
			},
		})
	})
}
