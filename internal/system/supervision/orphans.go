package supervision

import (
	"net/netip"

	"github.com/bolero-sports/spillway/internal/system/tcprepair"
)

// MaxRepairLength bounds Verdict.Data, whose JSON must fit in a message.
const MaxRepairLength = 10 << 10

// Replicas has, for each service address on which an edge serves viewers, the node addresses of the edges that keep copies of its responses.
type Replicas = map[netip.Addr][]string

// Orphan is the latest segment of a connection that another machine has served.
type Orphan struct {
	tcprepair.Segment
	// Replicas has the node addresses of the other edges that may know its response.
	Replicas []string `json:"replicas,omitempty"`
}

// Verdict is an edge's answer to Notice.Orphan.
type Verdict struct {
	Orphan tcprepair.Segment `json:"orphan"`
	// Parameters is nil if the edge cannot continue the connection, which is then reset.
	Parameters *tcprepair.Parameters `json:"parameters,omitempty"`
	// Data is the start of the orphan's hole, if it has one. Otherwise the supervisor restores the connection.
	Data []byte `json:"data,omitempty"`
	// IsComplete is set if the client has the whole response.
	IsComplete bool `json:"complete,omitempty"`
}
