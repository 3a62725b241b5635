package ingest

import (
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

// errorLogBurst is the number of errors logged at once. After it, one per second is logged.
const errorLogBurst = 20

// Values of the label "kind".
const (
	entryKind         = "entry"
	gapKind           = "gap"
	lateKind          = "late"
	discontinuityKind = "discontinuity"
)

// Status is the body of GET /status.
type Status struct {
	// Refused counts the requests that failed before they reached a channel, as for a wrong token.
	Refused  ErrorStatus              `json:"refused"`
	Channels map[string]ChannelStatus `json:"channels"`
}

// ChannelStatus counts what one channel has submitted since the process started.
type ChannelStatus struct {
	EntryCount         int       `json:"entry_count"`
	GapCount           int       `json:"gap_count"`
	LateCount          int       `json:"late_count"`
	DiscontinuityCount int       `json:"discontinuity_count"`
	LastEntryTime      time.Time `json:"last_entry_time,omitzero"`
	ErrorStatus
}

// ErrorStatus counts errors and quotes the last.
type ErrorStatus struct {
	ErrorCount    int       `json:"error_count"`
	LastError     string    `json:"last_error,omitempty"`
	LastErrorTime time.Time `json:"last_error_time,omitzero"`
}

// reporter writes the logs, metrics and status. They are the only place where an
// operator sees a rejected upload, because ffmpeg ignores response codes.
type reporter struct {
	logger     *slog.Logger
	logLimiter *rate.Limiter
	errorCount *prometheus.CounterVec
	eventCount *prometheus.CounterVec

	mutex  sync.Mutex
	status Status
}

func newReporter(logger *slog.Logger, registerer prometheus.Registerer) *reporter {
	factory := promauto.With(registerer)
	r := &reporter{
		logger: logger, logLimiter: rate.NewLimiter(1, errorLogBurst),
		status: Status{Channels: make(map[string]ChannelStatus)},
		errorCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "spillway_ingest_errors_total", Help: "Rejected uploads and unusable segments. The channel is empty for a refused request.",
		}, []string{"channel"}),
		eventCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "spillway_ingest_submitted_total", Help: "Entries, gaps, late segments and discontinuities written to the spool.",
		}, []string{"channel", "kind"}),
	}
	r.errorCount.WithLabelValues("")
	return r
}

// addChannel starts the channel's counters at 0, because a rate over a series cannot see its first value.
func (r *reporter) addChannel(channel string) {
	r.errorCount.WithLabelValues(channel)
	for _, kind := range []string{entryKind, gapKind, lateKind, discontinuityKind} {
		r.eventCount.WithLabelValues(channel, kind)
	}
}

// reportError records err for channel, or as a refused request if channel is empty.
func (r *reporter) reportError(channel string, err error) {
	r.errorCount.WithLabelValues(channel).Inc()
	if r.logLimiter.Allow() {
		r.logger.Warn("ingest error", "channel", channel, "error", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if channel == "" {
		r.status.Refused = ErrorStatus{r.status.Refused.ErrorCount + 1, err.Error(), time.Now()}
		return
	}
	status := r.status.Channels[channel]
	status.ErrorStatus = ErrorStatus{status.ErrorCount + 1, err.Error(), time.Now()}
	r.status.Channels[channel] = status
}

func (r *reporter) reportOutput(channel string, submitted output) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := r.status.Channels[channel]
	increment := func(count *int, kind string) {
		*count++
		r.eventCount.WithLabelValues(channel, kind).Inc()
	}
	for _, segment := range submitted.submission.Segments {
		if submitted.isLate && segment != nil {
			increment(&status.LateCount, lateKind)
		} else if !submitted.isLate && segment == nil {
			increment(&status.GapCount, gapKind)
		}
	}
	if !submitted.isLate {
		increment(&status.EntryCount, entryKind)
		status.LastEntryTime = time.Now()
		if submitted.submission.Discontinuity {
			increment(&status.DiscontinuityCount, discontinuityKind)
			r.logger.Info("stream begins or changes", "channel", channel, "rendition_count", len(submitted.submission.Renditions))
		}
	}
	r.status.Channels[channel] = status
}

func (r *reporter) getStatus() Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return Status{r.status.Refused, maps.Clone(r.status.Channels)}
}
