package operations

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/origin"
	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/steering"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

// DecodeDetails returns the role-specific part of status. ok is false if the node sent none.
func DecodeDetails[Details any](status node.Status) (details Details, ok bool) {
	ok = json.Unmarshal(status.Details, &details) == nil
	return details, ok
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
func summarizeDetails(status node.Status) string {
	switch status.Role {
	case pki.RoleOrigin:
		return summarizeAs(status, summarizeOrigin)
	case pki.RoleShield:
		return summarizeAs(status, summarizeShield)
	case pki.RoleSteering:
		return summarizeAs(status, summarizeSteering)
	default:
		return summarizeAs(status, summarizeEdge)
	}
}

func summarizeAs[Details any](status node.Status, summarize func(*Details) string) string {
	if details, ok := DecodeDetails[Details](status); ok {
		return summarize(&details)
	}
	return "-"
}

func summarizeOrigin(status *origin.Status) string {
	summary := fmt.Sprintf("%s, term %d, index %d, channels %d", DescribeReplicaState(status), status.Term, status.AppliedIndex, status.ChannelCount)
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
	if len(report.SuspectUpstreams) > 0 {
		summary += ", avoids " + strings.Join(report.SuspectUpstreams, " and ")
	}
	return summary
}

func summarizeSteering(status *steering.Status) string {
	return fmt.Sprintf("active edges %d/%d, utilization %.0f%%, placements %d, refusals %d",
		status.CountEdges(placement.EdgeActive), len(status.Edges), 100*status.Utilization, status.PlacementCount, status.RefusalCount)
}

func summarizeEdge(report *loadreport.Report) string {
	summary := fmt.Sprintf("viewers %d/%d, egress %s/%s", report.ViewerCount, report.MaxViewers,
		units.Rate(report.Egress).FormatRounded(), units.Rate(report.Capacity).FormatRounded())
	if report.Draining {
		summary += ", draining"
	}
	return summary
}
