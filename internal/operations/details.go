package operations

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/edge"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/origin"
	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

// DecodeDetails sets the field of the node's role, unless the node sent no valid details.
func (s *NodeStatus) DecodeDetails() {
	decoded := *s
	target := map[pki.Role]any{pki.RoleOrigin: &decoded.Origin, pki.RoleShield: &decoded.Shield, pki.RoleSteering: &decoded.Steering, pki.RoleEdge: &decoded.Edge}[s.Role]
	if json.Unmarshal(s.Details, target) == nil {
		*s = decoded
	}
}

// DescribeReplicaState returns "recovering", "no quorum", "leader" or "follower".
func DescribeReplicaState(status *origin.Status) string {
	switch {
	case status.Phase != replica.PhaseActive:
		return "recovering"
	case !status.HasQuorum:
		return "no quorum"
	case status.IsLeader:
		return "leader"
	default:
		return "follower"
	}
}

// summarizeDetails returns one line with the most important details of status.
func summarizeDetails(status NodeStatus) string {
	switch {
	case status.Origin != nil:
		return summarizeOrigin(status.Origin)
	case status.Shield != nil:
		return summarizeShield(status.Shield)
	case status.Steering != nil:
		return summarizeSteering(status.Steering)
	case status.Edge != nil:
		return summarizeEdge(status.Edge)
	default:
		return "-"
	}
}

func summarizeOrigin(status *origin.Status) string {
	summary := fmt.Sprintf("%s, term %d, index %d, channels %d", DescribeReplicaState(status), status.Term, status.AppliedIndex, status.ChannelCount)
	// A polling replica has applied nothing of its log, and must not look empty.
	if status.Phase == replica.PhasePolling {
		summary = fmt.Sprintf("%s, term %d, index %d, not yet applied", DescribeReplicaState(status), status.Term, status.LastIndex)
	}
	if status.Suspended != "" {
		summary += ", suspended " + status.Suspended
	}
	if status.ArchiveCount > 0 {
		summary += fmt.Sprintf(", archived foreign logs %d", status.ArchiveCount)
	}
	if status.MissingFileCount > 0 {
		summary += fmt.Sprintf(", missing segments %d", status.MissingFileCount)
	}
	if status.UploadError != "" && status.HasQuorum {
		summary += ", refuses uploads: " + status.UploadError
	}
	return summary
}

func summarizeShield(report *relay.Report) string {
	summary := fmt.Sprintf("fetches %d", report.LiveCache.LoadCount+report.ReplayCache.LoadCount)
	if report.IsStale {
		summary += ", timeline is stale"
	}
	// A shield that starts before the origin suspects all replicas. It then tries them in the usual order.
	if len(report.SuspectUpstreams) == config.OriginReplicaCount {
		if report.IsStale {
			summary += ", reaches no replica"
		}
	} else if len(report.SuspectUpstreams) > 0 {
		summary += ", avoids " + strings.Join(report.SuspectUpstreams, " and ")
	}
	return summary
}

func summarizeSteering(status *steering.Status) string {
	return fmt.Sprintf("active edges %d/%d, utilization %.0f%%, placements %d, refusals %d",
		status.CountEdges(placement.EdgeActive), len(status.Edges), 100*status.Utilization, status.PlacementCount, status.RefusalCount)
}

func summarizeEdge(report *edge.Status) string {
	summary := fmt.Sprintf("viewers %d/%d, egress %s/%s", report.ViewerCount, report.MaxViewers,
		units.Rate(report.Egress).FormatRounded(), units.Rate(report.Capacity).FormatRounded())
	if report.Draining {
		summary += ", draining"
	}
	return summary
}

// summarizeAddresses returns a continuation of summarizeDetails for the other nodes' viewers that a node serves.
func summarizeAddresses(status *loadreport.AddressStatus) string {
	var summary strings.Builder
	for _, adopted := range cmp.Or(status, &loadreport.AddressStatus{}).ListAdoptedNodes() {
		switch {
		case adopted.IsReturning:
			fmt.Fprintf(&summary, ", keeps earlier viewers of %s", adopted.Owner)
		case adopted.IsHolder:
			fmt.Fprintf(&summary, ", serves %.0f%% of %s and holds its address", 100*adopted.Share, adopted.Owner)
		default:
			fmt.Fprintf(&summary, ", serves %.0f%% of %s", 100*adopted.Share, adopted.Owner)
		}
	}
	return summary.String()
}
