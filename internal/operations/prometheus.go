package operations

import (
	"encoding/json"
	"io"

	"github.com/bolero-sports/spillway/internal/config"
)

// WritePrometheusTargets writes nodes in the JSON format of Prometheus's file-based service discovery.
func WritePrometheusTargets(output io.Writer, nodes []config.Node) error {
	type targetGroup struct {
		Targets []string          `json:"targets"`
		Labels  map[string]string `json:"labels"`
	}
	groups := make([]targetGroup, len(nodes))
	for index, target := range nodes {
		labels := map[string]string{"node": target.Name, "role": string(target.Role), "region": target.Region}
		groups[index] = targetGroup{Targets: []string{target.Address}, Labels: labels}
	}
	return json.NewEncoder(output).Encode(groups)
}
