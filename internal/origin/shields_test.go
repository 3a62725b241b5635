package origin

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

func TestStartingReplicasSkipTheNumbersOfShieldsAndSteeringNodes(t *testing.T) {
	t.Parallel()
	const expectedCount = 9
	for _, lastSequences := range []map[pki.Role]int{
		{pki.RoleShield: 2, pki.RoleSteering: expectedCount},
		{pki.RoleShield: expectedCount, pki.RoleSteering: 2},
	} {
		c := startCluster(t)
		host, _, _ := strings.Cut(c.members[0].address, ":")
		c.deployment.UpdateConfig(func(deployment *config.Config) {
			deployment.Regions[0].Shields = []config.ShieldNode{{Name: "shield-1", Address: host + ":21101"}}
			deployment.Regions[0].Steering = []config.SteeringNode{{Name: "steering-1", Address: host + ":21102", ViewerAddress: host + ":21103"}}
		})
		for _, target := range c.deployment.Config.ListNodes() {
			if lastSequence := lastSequences[target.Role]; lastSequence > 0 {
				c.deployment.StartHandlers(target.Name, func(env *node.Environment) {
					env.Handle("GET "+upload.ChannelsPath, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
						fmt.Fprint(writer, `{"channels": `)
						// An answer that has begun may take longer than shieldQueryTimeout.
						if http.NewResponseController(writer).Flush() == nil && target.Role == pki.RoleSteering {
							time.Sleep(shieldQueryTimeout * 5 / 4)
						}
						fmt.Fprintf(writer, `{"final": {"last_sequence": %d}}}`, lastSequence)
					}), pki.RoleOrigin)
				}).WaitUntilReady()
			}
		}
		c.wipeReplicas()
		c.waitUntilComplete()
		if actualCount := c.members[0].getStatus().LostEntryCount; actualCount != expectedCount {
			t.Errorf("expected %d skipped numbers after the answers %v, got %d", expectedCount, lastSequences, actualCount)
		}
	}
}
