package hlsformat

import (
	"net/http"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const firstManifestFileName = "first-" + SteeringFileName

// FirstManifestPattern is the pattern of a player's first steering manifest, on the node that has sent its multivariant playlist.
const FirstManifestPattern = "GET " + PathPrefix + "{ticket}/" + firstManifestFileName

// StartLifetime after a join, steering serves the start pathway. It covers a steering manifest that a lossy link delays.
const StartLifetime = 12 * time.Second

// FirstManifestTimeout bounds that node's check of the primary edge.
const FirstManifestTimeout = 250 * time.Millisecond

// ServeFirstManifest answers a request of FirstManifestPattern. listed holds the ticket's edges, and serverHost is the address of the last.
// hls.js and Media3 repeat a failed request after 300 s until a manifest has given them a TTL, so the first one must not depend on another node.
// Shaka Player plays nothing before it has a manifest, and is slow to leave a dead primary. If that does not work, it is redirected to serverHost.
func ServeFirstManifest(writer http.ResponseWriter, request *http.Request, listed []wire.EdgeID, serverHost string, cdns overflow.List, hasLongPath bool, isPrimaryWorking func() bool) {
	ticket := request.PathValue("ticket")
	route, err := ParseRoute(ticket, request.URL.Query())
	switch {
	case serverHost == "":
		http.NotFound(writer, request)
	case err != nil || route.HasOneRetry && !isPrimaryWorking():
		writer.Header().Set("Cache-Control", "private, max-age=60")
		http.Redirect(writer, request, formatURL(serverHost, ticket, SteeringFileName)+"?"+request.URL.RawQuery, http.StatusFound)
	default:
		// The second manifest ends the start pathway, and should not wait for a handshake.
		setPreconnectLink(writer.Header(), serverHost)
		if route.HasLongPath = hasLongPath; ClassifyPlayer(request.Header) == PlayerScript {
			route.FirstEstimate = route.Estimate
		}
		route.buildFirstManifest(listed, serverHost, cdns).WriteResponse(writer)
	}
}

// AwaitsFirstSegment reports whether a script player on the start pathway has appended no segment yet.
// hls.js never starts if its first segment arrives between a change of pathway and that pathway's playlist.
func (r *Route) AwaitsFirstSegment() bool {
	return r.Pathway == StartPathwayID && r.FirstEstimate != "" && r.FirstEstimate == r.Estimate
}

// buildFirstManifest keeps the player on its pathway, and ranks the others as its multivariant playlist does.
func (r *Route) buildFirstManifest(listed []wire.EdgeID, serverHost string, cdns overflow.List) *Manifest {
	var edges []wire.Candidate
	for _, id := range listed {
		edges = append(edges, wire.Candidate{ID: id})
	}
	if r.HasOneRetry {
		slices.Reverse(edges[1:]) // That retry goes to the reserve, which is in another region.
	}
	manifest := r.BuildManifest(edges, serverHost, listed, 0, nil, time.Second)
	manifest.Priority = append(manifest.Priority, cdns.ListPathwayIDs()...)
	if r.Pathway == StartPathwayID || slices.Contains(manifest.Priority, r.Pathway) {
		others := slices.DeleteFunc(manifest.Priority, func(pathwayID string) bool { return pathwayID == r.Pathway })
		manifest.Priority = slices.Insert(others, 0, r.Pathway)
	}
	return manifest
}

// setPreconnectLink lets a browser open its connection to host early.
func setPreconnectLink(header http.Header, host string) {
	header.Set("Link", "<https://"+host+">; rel=preconnect; crossorigin")
}
