package origin

import (
	"encoding/hex"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bolero-sports/spillway/internal/httpcall"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/origin/replica"
)

// RequestedSegmentsPath returns a JSON array with an identifier of each segment that shields have
// recently asked this replica for. The union over the replicas gives the number of distinct segments.
const RequestedSegmentsPath = "/origin/v1/requested-segments"

// Status is the "details" field of a replica's status.
type Status struct {
	replica.Status
	// Leader is the name of the leader, if one is known.
	Leader string `json:"leader,omitempty"`
	// WaitingFor names the peers whose answers the recovery still needs.
	WaitingFor []string `json:"waiting_for,omitempty"`
	// HasQuorum is true if a quorum has recently confirmed that the replica lacks no entry.
	HasQuorum bool `json:"has_quorum"`
	// UploadError says why the replica refuses uploads.
	UploadError  string `json:"upload_error,omitempty"`
	ChannelCount int    `json:"channel_count"`
	// EntryCount counts the retained entries of all channels.
	EntryCount int `json:"entry_count"`
}

func (s *server) getStatus() (status Status) {
	origins := s.env.GetConfig().Origins
	s.updateReplica(func() {
		status = Status{Status: s.replica.GetStatus(), HasQuorum: s.isCurrent()}
		if err := s.checkUploadsAccepted(); err != nil {
			status.UploadError = err.Error()
		}
		if timelines := s.replica.GetTimelines(); timelines != nil {
			status.ChannelCount = len(timelines.Channels)
			for _, channel := range timelines.Channels {
				status.EntryCount += len(channel.Entries)
			}
		}
	})
	if status.LeaderID != 0 {
		status.Leader = origins[status.LeaderID-1].Name
	}
	for _, peer := range status.Peers {
		if status.Phase == replica.PhasePolling && peer.Phase == "" {
			status.WaitingFor = append(status.WaitingFor, s.peers[peer.ID].name)
		}
	}
	return status
}

type metrics struct {
	uploads        *prometheus.CounterVec
	uploadDuration prometheus.Histogram
	fetchedBytes   prometheus.Counter
	damagedFiles   prometheus.Counter
	freeSpace      prometheus.Gauge
	requested      requestedSegments
}

func newMetrics(registerer prometheus.Registerer, getStatus func() Status) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("spillway_origin_", registerer))
	addGauge := func(name, help string, getValue func(Status) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue(getStatus())) })
	}
	addFlag := func(name, help string, isSet func(Status) bool) {
		addGauge(name, help, func(status Status) int64 {
			if isSet(status) {
				return 1
			}
			return 0
		})
	}
	addFlag("recovered", "1 once the replica votes and serves.", func(s Status) bool { return s.Phase == replica.PhaseActive })
	addFlag("leader", "1 on the leader.", func(s Status) bool { return s.IsLeader })
	addFlag("quorum", "1 if a quorum has recently confirmed that the replica is current.", func(s Status) bool { return s.HasQuorum })
	addGauge("term", "Raft term; it rises with every election.", func(s Status) int64 { return int64(s.Term) })
	addGauge("entries", "Retained timeline entries.", func(s Status) int64 { return int64(s.EntryCount) })
	addGauge("missing_files", "Segments that the replica needs and lacks.", func(s Status) int64 { return int64(s.MissingFileCount) })
	addGauge("missing_bytes", "Size of the missing segments.", func(s Status) int64 { return s.MissingBytes })
	addGauge("lost_files", "Missing segments that both peers lack too.", func(s Status) int64 { return int64(s.LostFileCount) })
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		uploads: factory.NewCounterVec(prometheus.CounterOpts{Name: "uploads_total", Help: "Upload requests."}, []string{"outcome"}),
		uploadDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "upload_duration_seconds", Help: "Time from an upload's first byte to its committed result.",
			Buckets: prometheus.ExponentialBuckets((5 * time.Millisecond).Seconds(), 2, 11),
		}),
		fetchedBytes: newCounter("fetched_bytes_total", "Segment bytes copied from peers."),
		damagedFiles: newCounter("damaged_files_total", "Segment files that were absent or failed their digest."),
		freeSpace:    factory.NewGauge(prometheus.GaugeOpts{Name: "free_bytes", Help: "Free space in the data directory."}),
		requested: requestedSegments{
			distinctCount: newCounter("segments_requested_distinct_total", "Segments that shields have asked for, not counting repeats."),
		},
	}
}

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
