package ingest

import (
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/bolero-sports/spillway/internal/media"
	uploadprotocol "github.com/bolero-sports/spillway/internal/protocol/upload"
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
	// IsEnded means that the last entry is the end of the stream.
	IsEnded bool `json:"ended"`
	// HasStandby means that a second encoder is ready to take over.
	HasStandby    bool `json:"standby"`
	TakeoverCount int  `json:"takeover_count"`
	// Omissions names what the encoder has sent since the stream began and viewers do not get.
	Omissions []string `json:"not_carried,omitempty"`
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

func (r *reporter) removeChannel(channel string) {
	r.errorCount.DeleteLabelValues(channel)
	r.eventCount.DeletePartialMatch(prometheus.Labels{"channel": channel})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.status.Channels, channel)
}

// reportOmissions logs those of omissions that are new, and returns all of the channel's. The result is immutable.
func (r *reporter) reportOmissions(channel string, omissions []string) []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := r.status.Channels[channel]
	for _, omission := range omissions {
		omission = strings.Join(strings.Fields(strings.ToValidUTF8(omission[:min(len(omission), media.MaxTextLength)], "")), " ")
		if len(status.Omissions) == uploadprotocol.MaxOmissionCount-1 && !slices.Contains(status.Omissions, omission) {
			omission = "more than can be listed"
		}
		if len(status.Omissions) < uploadprotocol.MaxOmissionCount && !slices.Contains(status.Omissions, omission) {
			r.logger.Warn("part of the stream is not carried", "channel", channel, "part", omission)
			status.Omissions = append(slices.Clip(status.Omissions), omission)
		}
	}
	r.status.Channels[channel] = status
	return status.Omissions
}

func (r *reporter) reportEncoders(channel string, hasStandby bool, takeoverCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := r.status.Channels[channel]
	if takeoverCount > status.TakeoverCount {
		r.logger.Warn("the encoder on air has failed, and a standby encoder has taken over", "channel", channel)
	} else if hasStandby != status.HasStandby && r.logLimiter.Allow() {
		r.logger.Info("standby encoder changes", "channel", channel, "is_ready", hasStandby)
	}
	status.HasStandby, status.TakeoverCount = hasStandby, takeoverCount
	r.status.Channels[channel] = status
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
	if status.IsEnded = submitted.submission.IsEnd; status.IsEnded {
		r.logger.Info("stream ends", "channel", channel)
		status.Omissions = nil
		r.status.Channels[channel] = status
		return
	}
	for _, segment := range submitted.submission.Segments[:len(submitted.submission.Renditions)] {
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
