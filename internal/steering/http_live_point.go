package steering

import (
	"errors"
	"net/http"
	"time"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/dashformat"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/steering/placement"
)

// maxLivePointAge is the oldest confirmation of the timeline with which a join is resolved. It bounds the error of the
// position, outlasts a change of shield or of origin leader, and lets every edge report whether it has lost the feed too.
const maxLivePointAge = loadreport.Interval

var errUnknownLivePoint = errors.New("this steering node has lost the feed, and does not know the live point")

// mayLackEntries reports whether the origin may have saved entries over maxLivePointAge ago that this node does not know.
func (s *server) mayLackEntries() bool {
	return time.Since(s.relay.GetStatus().ConfirmedTime) > maxLivePointAge
}

// isBehindEdges reports whether the edge of a viewer may have a later live point than this node. While the origin has no quorum, none has.
func (s *server) isBehindEdges() bool {
	if !s.mayLackEntries() {
		return false
	}
	var status placement.Status
	s.updatePlacer(func(now time.Duration) { status = s.placer.GetStatus(now) })
	// An edge without the feed stays active only if no other node is ahead of it, and its region is not cut off.
	for index := range status.Edges {
		if edge := &status.Edges[index]; edge.State == placement.EdgeActive && edge.HeartbeatAge < loadreport.OverdueAge {
			return true
		}
	}
	return status.IsCutOff || status.CountEdges(placement.EdgeActive) == 0
}

// checkLivePoint returns errUnknownLivePoint if the start of playlist, the answer to request, depends on a live point that this node does not know.
func (s *server) checkLivePoint(request *http.Request, playlist *hlsformat.Multivariant, newest *media.Entry) error {
	hasStartTime := request.URL.Query().Get("from") != ""
	if hasStartTime && playlist.ReplayOffset == 0 && s.mayLackEntries() {
		return errUnknownLivePoint
	}
	// The MPD of an ended stream is a clip, and a later stream may have begun.
	if request.Pattern == dashformat.JoinPattern && !hasStartTime && newest.IsEnd && s.isBehindEdges() {
		return errUnknownLivePoint
	}
	// EXT-X-START counts from the end of the media playlists. The edge sets that tag, and the live point, for a placement.
	hasKnownEnd := playlist.ClipEnd > 0 || playlist.Recent == nil || newest.IsEnd
	if playlist.ReplayOffset == 0 || hasStartTime && hasKnownEnd || request.Pattern == hlsformat.PlacementPattern || !s.isBehindEdges() {
		return nil
	}
	return errUnknownLivePoint
}
