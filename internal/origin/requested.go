package origin

import (
	"encoding/hex"
	"maps"
	"net/http"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// RequestedSegmentsPath returns a JSON array with an identifier of each segment that shields have
// recently asked this replica for. The union over the replicas gives the number of distinct segments.
const RequestedSegmentsPath = "/origin/v1/requested-segments"

// requestedGenerationSize is over 2 minutes of 200 channels with 5 renditions.
const requestedGenerationSize = 1 << 16

// digestPrefix identifies a segment among the recently requested ones.
type digestPrefix [8]byte

// requestedSegments remembers between one and two generations of requested segments.
type requestedSegments struct {
	distinctCount     prometheus.Counter
	mutex             sync.Mutex
	current, previous map[digestPrefix]bool
}

func (r *requestedSegments) addDigest(digest media.Digest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	prefix := digestPrefix(digest[:])
	if r.current[prefix] || r.previous[prefix] {
		return
	}
	if len(r.current)%requestedGenerationSize == 0 {
		r.current, r.previous = make(map[digestPrefix]bool), r.current
	}
	r.current[prefix] = true
	r.distinctCount.Inc()
}

func (r *requestedSegments) listPrefixes() []digestPrefix {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.AppendSeq(slices.Collect(maps.Keys(r.previous)), maps.Keys(r.current))
}

func (s *server) serveRequestedSegments(writer http.ResponseWriter, _ *http.Request) {
	identifiers := []string{}
	for _, prefix := range s.metrics.requested.listPrefixes() {
		identifiers = append(identifiers, hex.EncodeToString(prefix[:]))
	}
	httpcall.WriteJSON(writer, identifiers)
}
