package hlsformat

import (
	"net/url"
	"strings"
)

// dashParameter marks the URL of a steering manifest for a player of an MPD.
const dashParameter = "dash"

// FormatDASHManifestURL returns the URL of such a player's first steering manifest, on the edge of its MPD at hostPort.
// knowsReserve is false if that edge lacks the address of the ticket's last edge, and so cannot serve FirstManifestPattern.
func FormatDASHManifestURL(hostPort, ticket string, knowsReserve bool) string {
	route := Route{Ticket: ticket, IsDASH: true}
	if knowsReserve {
		return route.formatManifestURL(hostPort, firstManifestFileName)
	}
	return route.formatManifestURL(hostPort, SteeringFileName)
}

// parseDASHPathway returns the current pathway. dash.js lists all that it has used since its last request: those of segments, and then those of the MPD.
func parseDASHPathway(query url.Values) string {
	pathways := strings.Trim(query.Get("_DASH_pathway"), `"`)
	return pathways[strings.LastIndexByte(pathways, ',')+1:]
}
