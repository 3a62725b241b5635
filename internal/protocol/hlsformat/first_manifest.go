package hlsformat

import (
	"net/http"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

const firstManifestFileName = "first-" + SteeringFileName

// FirstManifestPattern is the pattern of a script player's first steering manifest, on the node that has sent its multivariant playlist.
const FirstManifestPattern = "GET " + PathPrefix + "{ticket}/" + firstManifestFileName

// FirstManifestTimeout bounds that node's check of the primary edge.
const FirstManifestTimeout = 250 * time.Millisecond

// ServeFirstManifest answers a request of FirstManifestPattern. listed holds the ticket's edges, and serverHost is the address of the last.
// Shaka Player plays nothing before it has a manifest, so it gets one here if its primary works. Other requests are redirected to serverHost.
func ServeFirstManifest(writer http.ResponseWriter, request *http.Request, listed []wire.EdgeID, serverHost string, isPrimaryWorking func() bool) {
	ticket := request.PathValue("ticket")
	route, err := ParseRoute(ticket, request.URL.Query())
	switch {
	case serverHost == "":
		http.NotFound(writer, request)
	case err != nil || !route.HasOneRetry || !isPrimaryWorking():
		// video.js repeats a failed first request without a delay.
		writer.Header().Set("Cache-Control", "private, max-age=60")
		http.Redirect(writer, request, formatURL(serverHost, ticket, SteeringFileName)+"?"+request.URL.RawQuery, http.StatusFound)
	default:
		edges := []wire.Candidate{{ID: listed[0]}}
		for _, id := range slices.Backward(listed) {
			edges = append(edges, wire.Candidate{ID: id})
		}
		route.BuildManifest(edges, serverHost, listed, 0, nil, time.Second).WriteResponse(writer)
	}
}
