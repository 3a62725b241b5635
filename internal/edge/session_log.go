package edge

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/edge/audience"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
)

// sessionLogQueueLength holds the end of all sessions of a large edge at once.
const sessionLogQueueLength = 1 << 14

// sessionLog writes a line for each session that ends, without blocking the worker that ended it.
type sessionLog struct {
	logger       *slog.Logger
	getSettings  func() *config.SessionLogSettings
	queue        chan *audience.Record
	droppedCount atomic.Uint64
}

func newSessionLog(logger *slog.Logger, getSettings func() *config.SessionLogSettings) *sessionLog {
	return &sessionLog{logger: logger, getSettings: getSettings, queue: make(chan *audience.Record, sessionLogQueueLength)}
}

// addRecord queues record if its subject is in the sample. Sessions without a subject are sampled at random.
func (l *sessionLog) addRecord(record *audience.Record) {
	position := float64(xxhash.Sum64String(record.Subject)>>32) / (math.MaxUint32 + 1)
	if auth.IsAnonymousSubject(record.Subject) {
		position = rand.Float64()
	}
	if position >= float64(l.getSettings().Sample) {
		return
	}
	select {
	case l.queue <- record:
	default:
		l.droppedCount.Add(1)
	}
}

// writeRecords writes queued records until ctx is cancelled.
func (l *sessionLog) writeRecords(ctx context.Context) {
	for {
		select {
		case record := <-l.queue:
			l.writeRecord(record)
		case <-ctx.Done():
			return
		}
	}
}

// flushRecords writes what is queued after writeRecords has returned.
func (l *sessionLog) flushRecords() {
	for len(l.queue) > 0 {
		l.writeRecord(<-l.queue)
	}
}

func (l *sessionLog) writeRecord(record *audience.Record) {
	settings := l.getSettings()
	prefixLength := settings.IPv6PrefixLength
	if record.Address.Is4() {
		prefixLength = settings.IPv4PrefixLength
	}
	network, _ := record.Address.Prefix(prefixLength) // The configuration has validated prefixLength.
	playedMilliseconds := int64(record.WatchMilliseconds) - int64(record.StallMilliseconds)
	attributes := []any{
		"subject", record.Subject, "channel", record.Channel, "player", record.Player.String(), "network", network.String(),
		"start_reason", record.Reason.String(), "end_reason", record.EndReason, "duration_ms", record.Duration.Milliseconds(),
	}
	if record.StartTime > 0 {
		attributes = append(attributes, "start_ms", record.StartTime.Milliseconds())
	}
	if playedMilliseconds > 0 {
		attributes = append(attributes, "mean_bitrate", record.PlayedKilobits*1e6/playedMilliseconds)
	}
	if record.Lag > 0 {
		attributes = append(attributes, "lag_ms", record.Lag.Milliseconds())
	}
	line := slog.NewRecord(time.Now(), slog.LevelInfo, "session ended", 0)
	line.Add(append(attributes,
		"watch_ms", record.WatchMilliseconds, "stall_ms", record.StallMilliseconds, "stalls", record.StallCount, "frozen_at_end", record.IsFrozen,
		"skipped_segments", record.SkippedSegmentCount, "jumps", record.JumpCount, "refusals", record.RefusalCount)...)
	// Unlike the logger, its handler reports a line that the output has refused.
	if ctx := context.Background(); l.logger.Enabled(ctx, line.Level) && l.logger.Handler().Handle(ctx, line) != nil {
		l.droppedCount.Add(1)
	}
}
