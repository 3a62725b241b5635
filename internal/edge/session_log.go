package edge

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/edge/audience"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/system/wallclock"
)

const (
	// sessionLogQueueLength holds, in about 32 MiB, the end of all sessions of a large edge several times.
	sessionLogQueueLength = 1 << 16
	// maxQueuedProgressCount leaves the rest of the queue to sessions' last records, which no later one can replace.
	maxQueuedProgressCount = sessionLogQueueLength / 4
	// defaultManifestInterval applies if sessions are logged only at their end.
	defaultManifestInterval = time.Minute
	// A record that the log refuses is written again after sessionLogRetryInterval, and at the edge's exit for sessionLogFlushTimeout.
	sessionLogRetryInterval = 250 * time.Millisecond
	sessionLogFlushTimeout  = 3 * time.Second
)

// sessionLog writes each record as one line, without blocking the worker that made it.
type sessionLog struct {
	logger      *slog.Logger
	getSettings func() *config.SessionLogSettings
	queue       chan *audience.Record
	// epoch is the time at which the edge's clock reads 0.
	epoch        time.Time
	droppedCount atomic.Uint64
	// droppedBytes is the NewBytes of the dropped records.
	droppedBytes atomic.Int64

	// Only the writer uses these. refusedRecord precedes the queue, and reportedCount is droppedCount at its last report.
	refusedRecord *audience.Record
	reportedCount uint64
	// manifestBytes is audience.Collector.ManifestBytes, and manifestRecord the last line about it.
	manifestBytes  *atomic.Int64
	manifestRecord audience.Record
}

func newSessionLog(logger *slog.Logger, getSettings func() *config.SessionLogSettings) *sessionLog {
	l := &sessionLog{logger: logger, getSettings: getSettings, queue: make(chan *audience.Record, sessionLogQueueLength), manifestBytes: new(atomic.Int64)}
	_, _ = rand.Read(l.manifestRecord.ID[:]) // crypto/rand.Read never fails.
	return l
}

// addRecord queues record if its subject is in the sample. Sessions without a subject are sampled at random.
func (l *sessionLog) addRecord(record *audience.Record) (isQueued bool) {
	position := float64(xxhash.Sum64String(record.Subject)>>32) / (math.MaxUint32 + 1)
	if record.Subject == "" {
		position = float64(binary.BigEndian.Uint32(record.ID[:])) / (math.MaxUint32 + 1)
	}
	if position >= float64(l.getSettings().Sample) || record.EndReason == "" && len(l.queue) >= maxQueuedProgressCount {
		return false
	}
	select {
	case l.queue <- record:
		return true
	default:
		l.dropRecord(record)
		return false
	}
}

func (l *sessionLog) dropRecord(record *audience.Record) {
	l.droppedBytes.Add(record.NewBytes)
	l.droppedCount.Add(1)
}

// writeRecords writes queued records until ctx is cancelled.
func (l *sessionLog) writeRecords(ctx context.Context) {
	manifestTimer := time.NewTimer(0)
	defer manifestTimer.Stop()
	for l.refusedRecord == nil {
		select {
		case <-manifestTimer.C:
			l.reportManifests(ctx)
			manifestTimer.Reset(cmp.Or(l.getSettings().Interval, defaultManifestInterval))
		case record := <-l.queue:
			if !l.writeRecord(ctx, record) {
				l.refusedRecord = record
			} else if len(l.queue) == 0 {
				l.reportDrops(ctx)
			}
		case <-ctx.Done():
			return
		}
	}
}

// flushRecords writes what is queued after writeRecords has returned.
func (l *sessionLog) flushRecords() {
	ctx, cancel := context.WithTimeout(context.Background(), sessionLogFlushTimeout)
	defer cancel()
	flushRecord := func(record *audience.Record) {
		if record != nil && !l.writeRecord(ctx, record) {
			l.dropRecord(record)
		}
	}
	for flushRecord(l.refusedRecord); len(l.queue) > 0; {
		flushRecord(<-l.queue)
	}
	l.reportManifests(ctx)
	l.reportDrops(ctx)
}

// reportManifests writes one line for all steering manifests since the edge's start, if their bytes have risen.
func (l *sessionLog) reportManifests(ctx context.Context) {
	record, sentBytes := &l.manifestRecord, l.manifestBytes.Load()
	if sentBytes > record.SentBytes && l.getSettings().Sample > 0 && l.writeLine(ctx, slog.LevelInfo, "manifests sent",
		"record_id", hex.EncodeToString(record.ID[:]), "sequence", record.Sequence+1, "bytes_sent", sentBytes, "interval_bytes_sent", sentBytes-record.SentBytes) {
		record.Sequence, record.SentBytes = record.Sequence+1, sentBytes
	}
}

func (l *sessionLog) reportDrops(ctx context.Context) {
	if count := l.droppedCount.Load(); count > l.reportedCount &&
		l.writeLine(ctx, slog.LevelError, "session records were dropped since the edge's start, because the log is too slow", "record_count", count, "byte_count", l.droppedBytes.Load()) {
		l.reportedCount = count
	}
}

// writeLine returns false if the log has refused the line until ctx is done. Unlike the logger, its handler reports that, and ignores the log level.
func (l *sessionLog) writeLine(ctx context.Context, level slog.Level, message string, attributes ...any) bool {
	line := slog.NewRecord(time.Now(), level, message, 0)
	line.Add(attributes...)
	for l.logger.Handler().Handle(ctx, line) != nil {
		if wait.Sleep(ctx, sessionLogRetryInterval) != nil {
			return false
		}
	}
	return true
}

func (l *sessionLog) writeRecord(ctx context.Context, record *audience.Record) bool {
	settings := l.getSettings()
	prefixLength := settings.IPv6PrefixLength
	if record.Address.Is4() {
		prefixLength = settings.IPv4PrefixLength
	}
	network, _ := record.Address.Prefix(prefixLength) // The configuration has validated prefixLength.
	playedMilliseconds := int64(record.WatchMilliseconds) - int64(record.StallMilliseconds)
	attributes := []any{
		"subject", record.Subject, "channel", record.Channel, "player", record.Player.String(), "network", network.String(),
		"session_id", fmt.Sprintf("%016x", uint64(record.Session)), "record_id", hex.EncodeToString(record.ID[:]), "sequence", record.Sequence,
		"bytes_sent", record.SentBytes, "interval_bytes_sent", record.NewBytes,
		"transport", record.Transport, "user_agent", record.UserAgent, "cmcd_sid", record.CMCDSessionID,
		"start_time", wallclock.RefreshReading(l.epoch.Add(record.OpenTime)).UTC().Truncate(time.Millisecond), "start_reason", record.Reason.String(), "duration_ms", record.Duration.Milliseconds(),
	}
	message := "session continues"
	if record.EndReason != "" {
		message, attributes = "session ended", append(attributes, "end_reason", record.EndReason)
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
	return l.writeLine(ctx, slog.LevelInfo, message, append(attributes,
		"watch_ms", record.WatchMilliseconds, "stall_ms", record.StallMilliseconds, "stalls", record.StallCount, "frozen_at_end", record.IsFrozen,
		"skipped_segments", record.SkippedSegmentCount, "jumps", record.JumpCount, "refusals", record.RefusalCount)...)
}
