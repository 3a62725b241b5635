package timeline

import (
	"testing"
	"time"
)

func TestAllChannelsHaveTheLongestRetentionUntilEveryReplicaIsUpgraded(t *testing.T) {
	retentions := map[string]time.Duration{"final": 6 * time.Hour, "studio": time.Minute}
	mixed, upgraded := NewClockStep(1, time.Hour, time.Time{}), NewClockStep(2, time.Hour, time.Time{})
	mixed.SetChannelRetention(retentions, CandidateCommandVersion-1)
	upgraded.SetChannelRetention(retentions, CommandVersion)
	if mixed.Retention != 6*time.Hour || mixed.ChannelRetention != nil || upgraded.Retention != time.Hour || len(upgraded.ChannelRetention) != 2 {
		t.Errorf("the steps are %+v before the upgrade and %+v after it", mixed, upgraded)
	}
}
