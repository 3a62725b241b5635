package ingest

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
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

// ChannelStatus counts what the sessions of one channel have submitted since the process started.
type ChannelStatus struct {
	EntryCount         int       `json:"entry_count"`
	GapCount           int       `json:"gap_count"`
	LateCount          int       `json:"late_count"`
	DiscontinuityCount int       `json:"discontinuity_count"`
	LastEntryTime      time.Time `json:"last_entry_time,omitzero"`
	// IsEnded means that the last entry is the end of the stream.
	IsEnded bool `json:"ended"`
	// HasStandby means that a second encoder runs. TakeoverCount counts the stops of the first while it did.
	HasStandby    bool            `json:"standby"`
	TakeoverCount int             `json:"takeover_count"`
	Sessions      []SessionStatus `json:"sessions,omitempty"`
	// ConflictCount counts the playlists that were refused because their encoder has no session.
	ConflictCount int `json:"conflict_count"`
	// UnplacedCount counts the accepted segments that are not whole in any entry.
	UnplacedCount int `json:"unplaced_count"`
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
	// conflictCount and unplacedCount are as in ChannelStatus.
	conflictCount, unplacedCount *prometheus.CounterVec
	unplaced                     unplacedStore

	mutex  sync.Mutex
	status Status
}

func newReporter(options *Options, registerer prometheus.Registerer) *reporter {
	factory := promauto.With(registerer)
	r := &reporter{
		logger: options.Logger, logLimiter: rate.NewLimiter(1, errorLogBurst), unplaced: unplacedStore{directory: filepath.Join(options.StateDirectory, "unplaced")},
		conflictCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "spillway_ingest_conflicts_total", Help: "Playlists that were refused because their encoder cannot be told from another, or exceeds the limit.",
		}, []string{"channel"}),
		unplacedCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "spillway_ingest_unplaced_files_total", Help: "Accepted segments that are not whole in any entry.",
		}, []string{"channel"}),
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
	r.conflictCount.WithLabelValues(channel)
	r.unplacedCount.WithLabelValues(channel)
	for _, kind := range []string{entryKind, gapKind, lateKind, discontinuityKind} {
		r.eventCount.WithLabelValues(channel, kind)
	}
}

func (r *reporter) removeChannel(channel string) {
	r.errorCount.DeleteLabelValues(channel)
	r.conflictCount.DeleteLabelValues(channel)
	r.unplacedCount.DeleteLabelValues(channel)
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

func (r *reporter) reportSessions(channel string, sessions []SessionStatus, hasStandby, isTakeover bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := r.status.Channels[channel]
	if isTakeover {
		status.TakeoverCount++
		r.logger.Warn("the first encoder has stopped, and a standby encoder continues", "channel", channel)
	} else if hasStandby != status.HasStandby && r.logLimiter.Allow() {
		r.logger.Info("standby encoder changes", "channel", channel, "is_ready", hasStandby)
	}
	status.HasStandby, status.Sessions = hasStandby, sessions
	r.status.Channels[channel] = status
}

// reportError records err for channel, or as a refused request if channel is empty. It keeps the file of an unplacedError.
func (r *reporter) reportError(channel string, err error) {
	unplaced, isUnplaced := errors.AsType[*unplacedError](err)
	if isUnplaced {
		unplaced.file.receipt.markSettled()
		if path, keepErr := r.unplaced.keepFile(channel, unplaced.file); keepErr != nil {
			err = fmt.Errorf("%w; the file cannot be kept: %w", err, keepErr)
		} else {
			err = fmt.Errorf("%w; the file is kept as %s", err, path)
		}
	} else if isConflict(err) {
		r.reportOmissions(channel, []string{"the segments of a refused encoder; give each encoder its own directory @ID"})
	}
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
	if isUnplaced {
		status.UnplacedCount++
		r.unplacedCount.WithLabelValues(channel).Inc()
	} else if isConflict(err) {
		status.ConflictCount++
		r.conflictCount.WithLabelValues(channel).Inc()
	}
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
	if submitted.submission.IsEnd {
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
		status.LastEntryTime, status.IsEnded = time.Now(), false
		if submitted.submission.Discontinuity {
			increment(&status.DiscontinuityCount, discontinuityKind)
			r.logger.Info("stream begins or changes", "channel", channel, "session", submitted.submission.SessionName, "rendition_count", len(submitted.submission.Renditions))
		}
	}
	r.status.Channels[channel] = status
}

func (r *reporter) reportEnd(channel string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.logger.Info("stream ends", "channel", channel)
	status := r.status.Channels[channel]
	status.IsEnded, status.Omissions = true, nil
	r.status.Channels[channel] = status
}

func (r *reporter) getStatus() Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return Status{r.status.Refused, maps.Clone(r.status.Channels)}
}
