package audience

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/qoe"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
)

// A viewer can report anything. These limits give it the weight of one viewer.
const (
	// maxCarriedDuration is the most watch time that one report adds. It covers the time between two edges.
	maxCarriedDuration = 30 * time.Second
	// maxBacklogDuration is for how long the excess of one report adds to later ones. The rest is dropped, because it would describe the past as the present.
	maxBacklogDuration = qoe.Window / 2
	// minEventInterval is the watch time that one stall, skipped segment or jump needs.
	minEventInterval = 500 * time.Millisecond
	// maxLag separates live viewers from those in a replay.
	maxLag       = time.Minute
	maxStartTime = 10 * time.Minute
)

// Collector holds the figures of one edge. The zero value is ready, and it is safe for concurrent use.
type Collector struct {
	qoe.Table
	detached detachedPlayers
	Clock    *admission.Clock
	// ResumeCount counts the arrivals from failed and draining edges.
	ResumeCount atomic.Int64
	// HandleRecord, if not nil, receives the records of each session, and returns false if it refuses one. It must not block or modify it.
	HandleRecord func(*Record) bool
	// RecordInterval is the time.Duration between two records of a session. With 0, there is one at its end.
	RecordInterval atomic.Int64
	// ManifestBytes counts the IP bytes of steering manifests. An edge serves those without a session, mostly to the viewers of other edges.
	ManifestBytes atomic.Int64
}

// Session follows one admitted viewer. It is not safe for concurrent use.
type Session struct {
	// SentBytes counts the IP bytes sent to the viewer. Any goroutine may add to it.
	SentBytes atomic.Int64

	collector                                  *Collector
	key                                        qoe.Key
	openTime, reportTime, contactTime          time.Duration
	watchTime, stallTime, stalls, skips, jumps limitedCounter
	// record holds the times that were accepted so far, and the event counts as reported.
	record    Record
	hasReport bool
	// isAbsent is set while the session counts neither as a viewer nor as frozen.
	isAbsent bool
	// isModelled says that the reports come from a StockPlayer, and isStartModelled that their start time is the edge's own measurement.
	isModelled, isStartModelled bool
}

// OpenSession counts the holder of ticket as a viewer until Session.Close.
func (c *Collector) OpenSession(now time.Duration, ticket *auth.Ticket, player wire.PlayerKind) *Session {
	return &Session{
		collector: c, openTime: now, contactTime: now, reportTime: now - maxCarriedDuration,
		key:    c.Add(now, qoe.Key{Channel: ticket.Channel, Player: player.String()}, &qoe.Summary{ViewerCount: 1}),
		record: newRecord(now, ticket, player),
	}
}

// CountRefusal counts a viewer that the edge did not admit.
func (c *Collector) CountRefusal(now time.Duration, channel string, player wire.PlayerKind) {
	c.Add(now, qoe.Key{Channel: channel, Player: player.String()}, &qoe.Summary{Totals: qoe.Totals{RefusalCount: 1}})
}

// AddReport counts what report adds to the earlier ones. maxBitrate, in bit/s, bounds the bitrate that it may claim.
func (s *Session) AddReport(now time.Duration, report *wire.PlaybackReport, maxBitrate int64) {
	if !report.IsPresent || s.isStale(now) {
		return
	}
	var change qoe.Summary
	if !s.hasReport {
		s.acceptFirstReport(now, report, &change)
	}
	if s.record.StartTime == 0 && report.StartTime > 0 {
		s.record.StartTime = min(report.StartTime, maxStartTime)
		change.ObserveStart(s.record.StartTime)
		change.ModelledStartCount = int64(countIf(s.isStartModelled))
		change.RefusedStartCount = int64(min(report.RefusalCount, 1))
	}
	s.acceptCounters(now, &report.PlaybackCounters, &change)
	if s.isModelled {
		change.ModelledMilliseconds, change.ModelledStallMilliseconds = change.WatchMilliseconds, change.StallMilliseconds
	}
	change.PlayedKilobits = max(change.WatchMilliseconds-change.StallMilliseconds, 0) * min(report.Bitrate, maxBitrate) / 1e6
	s.record.PlayedKilobits += change.PlayedKilobits
	s.record.Lag = report.Lag
	if report.Lag > 0 && report.Lag <= maxLag {
		change.LiveMilliseconds, change.LagIntegral = change.WatchMilliseconds, change.WatchMilliseconds*report.Lag.Milliseconds()
	}
	if !s.isAbsent {
		change.FrozenCount = countIf(report.IsFrozen) - countIf(s.record.IsFrozen)
	}
	s.record.IsFrozen = report.IsFrozen
	if change != (qoe.Summary{}) {
		s.collector.Add(now, s.key, &change)
	}
}

// acceptFirstReport takes the kind of player and the reason, which later reports cannot change.
func (s *Session) acceptFirstReport(now time.Duration, report *wire.PlaybackReport, change *qoe.Summary) {
	s.hasReport, s.record.Reason = true, report.Reason
	if report.Player != s.record.Player {
		s.collector.Add(now, s.key, &qoe.Summary{ViewerCount: -1})
		s.record.Player = report.Player
		s.key = s.collector.Add(now, qoe.Key{Channel: s.record.Channel, Player: report.Player.String()}, &qoe.Summary{ViewerCount: 1})
	}
	change.FailoverCount = int64(countIf(report.Reason == wire.ReasonFailover))
	change.LeaveCount = int64(countIf(report.Reason == wire.ReasonLeave))
	change.RebalanceCount = int64(countIf(report.Reason == wire.ReasonRebalance))
	s.collector.ResumeCount.Add(change.FailoverCount + change.LeaveCount)
}

// acceptCounters counts the increase of the reported counters, as far as the time since the previous report allows.
func (s *Session) acceptCounters(now time.Duration, reported *wire.PlaybackCounters, change *qoe.Summary) {
	elapsed := now - s.reportTime
	s.reportTime = now
	change.WatchMilliseconds = s.watchTime.acceptValue(reported.WatchMilliseconds, elapsed, time.Millisecond, math.MaxInt64)
	// Stall time is a part of watch time. More would be subtracted from the time that other viewers have played.
	change.StallMilliseconds = s.stallTime.acceptValue(reported.StallMilliseconds, elapsed, time.Millisecond, change.WatchMilliseconds)
	change.StallCount = s.stalls.acceptValue(reported.StallCount, elapsed, minEventInterval, math.MaxInt64)
	change.SkippedSegmentCount = s.skips.acceptValue(reported.SkippedSegmentCount, elapsed, minEventInterval, math.MaxInt64)
	change.JumpCount = s.jumps.acceptValue(reported.JumpCount, elapsed, minEventInterval, math.MaxInt64)
	s.record.WatchMilliseconds += uint32(change.WatchMilliseconds)
	s.record.StallMilliseconds += uint32(change.StallMilliseconds)
	s.record.StallCount, s.record.SkippedSegmentCount, s.record.JumpCount = s.stalls.reported, s.skips.reported, s.jumps.reported
	s.record.RefusalCount = reported.RefusalCount
}

// limitedCounter limits the rate at which one of a viewer's counters adds to the edge's figures.
type limitedCounter struct {
	// reported is the highest value so far, and backlog the part of it that is still to be accepted.
	reported, backlog uint32
	// allowance is a token bucket that holds up to maxCarriedDuration.
	allowance time.Duration
}

// acceptValue takes reported, which may have wrapped, and returns an increase of at most maxIncrease.
// elapsed refills the allowance, and each unit takes unitCost from it.
func (c *limitedCounter) acceptValue(reported uint32, elapsed, unitCost time.Duration, maxIncrease int64) int64 {
	difference := max(int32(reported-c.reported), 0)
	c.reported += uint32(difference)
	c.allowance = min(c.allowance+elapsed, maxCarriedDuration)
	pending := int64(c.backlog) + int64(difference)
	increase := max(min(pending, int64(c.allowance/unitCost), maxIncrease), 0)
	c.allowance -= time.Duration(increase) * unitCost
	c.backlog = uint32(min(pending-increase, int64(maxBacklogDuration/unitCost)))
	return increase
}

// setPresence adds the viewer to the audience or removes it.
func (s *Session) setPresence(now time.Duration, isPresent bool) {
	if change := countIf(isPresent) - countIf(!s.isAbsent); change != 0 {
		s.isAbsent = !isPresent
		s.key = s.collector.Add(now, s.key, &qoe.Summary{ViewerCount: change, FrozenCount: change * countIf(s.record.IsFrozen)})
	}
}

// Close ends the session. endReason is a short phrase for the record.
func (s *Session) Close(now time.Duration, endReason string) {
	s.setPresence(now, false)
	s.record.EndReason = endReason
	s.offerRecord(now)
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
