package loadreport

// A steering node answers these paths, followed by the pathway ID of an edge, with a JSON list of Peer.
const (
	// PeersPath lists the edges to which that edge may pass steering manifests.
	PeersPath = "/v1/edge-peers/"
	// LookupPath lists that edge and then some others of its region, or none if it is not in the deployment.
	LookupPath = "/v1/edges/"
	// RegionParameter is optional in LookupPath, and names the region in which the edge was last known.
	RegionParameter = "region"
)

// Peer describes an edge to another one, whose configuration need not list it.
type Peer struct {
	Name              string `json:"name"`
	Region            string `json:"region"`
	NodeAddress       string `json:"node_address,omitempty"`
	HTTPSHost         string `json:"https_host"`
	HasServiceAddress bool   `json:"has_service_address,omitempty"`
}

// GetPeer returns the description of the reporting edge, which is in region.
func (r *Report) GetPeer(region string) Peer {
	return Peer{Name: r.Name, Region: region, NodeAddress: r.NodeAddress, HTTPSHost: r.HTTPSHost, HasServiceAddress: r.ServiceAddress != nil}
}
