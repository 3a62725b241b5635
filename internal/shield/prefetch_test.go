package shield

import (
	"fmt"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
)

func TestOneShieldPerRegionPrefetchesANewEntry(t *testing.T) {
	deployment := nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 3})
	var environments []*node.Environment
	for _, entry := range deployment.Config.Regions[0].Shields {
		environments = append(environments, deployment.NewEnvironment(entry.Name))
	}
	for index := range 20 {
		entry := &media.Entry{Channel: fmt.Sprint("channel-", index), TargetDuration: 2 * time.Second}
		for age, expectedCount := range map[time.Duration]int{time.Millisecond: 1, time.Minute: 0} {
			count := 0
			for _, env := range environments {
				if shouldPrefetch(env, entry, age) {
					count++
				}
			}
			if count != expectedCount {
				t.Errorf("%s at age %v: %d shields prefetch, expected %d", entry.Channel, age, count, expectedCount)
			}
		}
	}
}
