package departure

import (
	"testing"
	"time"
)

func TestOwnPauseIsNoIsolationUntilHeartbeatsCouldHaveBeenRead(t *testing.T) {
	for _, isCutOff := range []bool{false, true} {
		var policy Policy
		now := time.Now()
		policy.Update(now, Health{})
		now = now.Add(1500 * time.Millisecond)
		health := Health{HeartbeatAge: 1500 * time.Millisecond}
		if cause := policy.Update(now, health).Cause; cause != CauseNone {
			t.Errorf("the cause at the end of a pause is %q, expected %q", cause, CauseNone)
		}
		if !isCutOff {
			health = Health{}
		}
		policy.Update(now.Add(300*time.Millisecond), health)
		if cause := policy.Update(now.Add(600*time.Millisecond), health).Cause; (cause == CauseIsolated) != isCutOff {
			t.Errorf("isCutOff is %t, and the cause 600 ms later is %q", isCutOff, cause)
		}
	}
}
