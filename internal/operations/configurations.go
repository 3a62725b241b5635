package operations

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node/clientmap"
	"github.com/bolero-sports/spillway/internal/node/telemetry"
)

// CompareConfigurations sets IsUnlisted and HasOtherConfig in statuses, against the operator's deployment.
func CompareConfigurations(deployment *config.Config, statuses []NodeStatus) {
	isListed, clientMapDigest := collectNodeNames(deployment), findExpectedClientMap(deployment, statuses)
	for index := range statuses {
		status := &statuses[index]
		status.IsUnlisted = !isListed[status.Name]
		// Another version can have other settings, and so another digest for the same file.
		status.HasOtherConfig = status.ConfigDigest != 0 && status.Version == telemetry.GetVersion() &&
			(status.getSharedDigest() != deployment.Digest || status.ClientMapDigest != 0 && status.ClientMapDigest != clientMapDigest)
	}
}

// findExpectedClientMap returns the digest of the operator's prefix files and databases or, if this machine lacks one, that of most nodes.
func findExpectedClientMap(deployment *config.Config, statuses []NodeStatus) config.Digest {
	expected, err := clientmap.ComputeDigest(deployment)
	nodeCounts := map[config.Digest]int{}
	for index := range statuses {
		if digest := statuses[index].ClientMapDigest; err != nil && digest != 0 {
			if nodeCounts[digest]++; nodeCounts[digest] > nodeCounts[expected] {
				expected = digest
			}
		}
	}
	return expected
}

func collectNodeNames(deployment *config.Config) map[string]bool {
	isListed := map[string]bool{}
	for _, entry := range deployment.ListNodes() {
		isListed[entry.Name] = true
	}
	return isListed
}

// getSharedDigest omits the entry of an edge that only its own file lists.
func (s *NodeStatus) getSharedDigest() config.Digest {
	if s.IsUnlisted {
		return s.ConfigDigest - s.EntryDigest
	}
	return s.ConfigDigest
}

// writeConfigurations writes one line for each configuration that differs from the operator's.
func writeConfigurations(output io.Writer, statuses []NodeStatus) error {
	namesByDigest := map[config.Digest][]string{}
	for _, status := range statuses {
		if digest := status.getSharedDigest(); status.HasOtherConfig {
			namesByDigest[digest] = append(namesByDigest[digest], status.Name)
		}
	}
	var text strings.Builder
	for _, digest := range slices.Sorted(maps.Keys(namesByDigest)) {
		fmt.Fprintf(&text, "\nNodes with another configuration (%.8s) than this machine's file: %s\n", digest, strings.Join(namesByDigest[digest], ", "))
	}
	_, err := io.WriteString(output, text.String())
	return err
}
