package publisher

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/synthetic"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// maxSyntheticBacklog is the spool size above which generation waits. Synthetic segments can be generated later.
	maxSyntheticBacklog = 256 << 20
	// maxGeneratorCount bounds the entries that are in memory for the spool.
	maxGeneratorCount = 16

	syntheticAudioGroup = "audio"
)

// planRun publishes the channels of a plan.
type planRun struct {
	*Publisher
	generators *semaphore.Weighted
}

// RunPlan submits synthetic segments until ctx is done. Each channel continues
// after its last saved sequence number, and overdue segments follow without pacing.
// If start is zero, computeStartOffset chooses one for each channel.
func RunPlan(ctx context.Context, p *Publisher, plan *synthetic.Plan, start time.Time) error {
	callTime := time.Now()
	return runSchedules(ctx, p, plan, func(schedule *synthetic.Schedule, next uint64) (uint64, time.Time) {
		if start.IsZero() {
			return math.MaxUint64, time.Now().Add(computeStartOffset(schedule, next, time.Since(callTime)))
		}
		return math.MaxUint64, start
	})
}

// computeStartOffset returns the time from now at which the history ends, given the first sequence number that is not saved.
// A new channel's first live segment is due after its phase. One that continues waits a whole segment duration more, as an
// encoder would: a save ahead of the previous cadence moves the live point, and makes every viewer jump.
// waitedDuration, which has passed since the start, counts towards that.
func computeStartOffset(schedule *synthetic.Schedule, next uint64, waitedDuration time.Duration) time.Duration {
	if next <= schedule.GetHistoryCount()+1 {
		return 0
	}
	return schedule.Phase + max(0, schedule.SegmentDuration-waitedDuration) - schedule.GetDueOffset(next)
}

// SaveHistory returns once the origin has the history of every channel of plan.
func SaveHistory(ctx context.Context, p *Publisher, plan *synthetic.Plan) error {
	return runSchedules(ctx, p, plan, func(schedule *synthetic.Schedule, _ uint64) (uint64, time.Time) {
		return schedule.GetHistoryCount(), time.Now()
	})
}

// rangeFunc returns the last sequence number to submit and the end of the history, given the first number that is not saved.
type rangeFunc func(schedule *synthetic.Schedule, next uint64) (last uint64, start time.Time)

func runSchedules(ctx context.Context, p *Publisher, plan *synthetic.Plan, getRange rangeFunc) error {
	if err := p.Flush(ctx); err != nil {
		return err
	}
	run := planRun{p, semaphore.NewWeighted(maxGeneratorCount)}
	channels, ctx := errgroup.WithContext(ctx)
	for _, schedule := range plan.Schedules {
		channels.Go(func() error { return run.runSchedule(ctx, &schedule, getRange) })
	}
	return channels.Wait()
}

// runSchedule returns once the range has left the spool. If the origin loses
// saved entries, as in a wipe of all replicas, it continues after what is left.
func (r planRun) runSchedule(ctx context.Context, schedule *synthetic.Schedule, getRange rangeFunc) error {
	queue, err := r.acquireChannel(schedule.Channel)
	if err != nil {
		return err
	}
	defer r.releaseChannel(queue)
	for {
		queue.isAheadOfOrigin.Store(false)
		status, err := queue.fetchChannelStatus(ctx)
		if err != nil {
			return err
		}
		last, start := getRange(schedule, status.LastSequence+1)
		if err := r.submitRange(ctx, queue, schedule, status.LastSequence+1, last, start); err != nil {
			return err
		}
		if err := r.changed.WaitUntil(ctx, &r.mutex, func() bool { return len(queue.records) == 0 }); err != nil || !queue.isAheadOfOrigin.Load() {
			return err
		}
	}
}

func (r planRun) submitRange(ctx context.Context, queue *channelQueue, schedule *synthetic.Schedule, first, last uint64, start time.Time) error {
	maxBacklog := min(maxSyntheticBacklog, int64(r.options.MaxSpoolSize)/2)
	// An empty queue always accepts a record, so that one channel's history does not delay the others.
	hasFreeSpace := func() bool {
		return len(queue.records) == 0 || r.spoolLength < maxBacklog && len(queue.records) < 2*maxBatchCount
	}
	for sequence := first; sequence <= last && !queue.isAheadOfOrigin.Load(); sequence++ {
		dueTime := start.Add(schedule.GetDueOffset(sequence))
		if err := wait.SleepUntil(ctx, dueTime); err != nil {
			return err
		}
		if err := r.changed.WaitUntil(ctx, &r.mutex, hasFreeSpace); err != nil {
			return err
		}
		if err := r.submitSequence(ctx, &schedule.Stream, sequence, dueTime); err != nil {
			return err
		}
	}
	return nil
}

func (r planRun) submitSequence(ctx context.Context, stream *synthetic.Stream, sequence uint64, dueTime time.Time) error {
	if err := r.generators.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.generators.Release(1)
	submission := &Submission{Channel: stream.Channel, Duration: stream.SegmentDuration, TargetDuration: stream.SegmentDuration}
	// The time of the save would be the same for a whole backlog, within which a viewer could then not seek or resume.
	submission.ProgramTime = dueTime.Add(-stream.SegmentDuration).UTC()
	for index, bitrate := range stream.Bitrates {
		submission.Renditions = append(submission.Renditions, media.Rendition{Bitrate: bitrate})
		if len(stream.AudioTracks) > 0 {
			submission.Renditions[index].AudioGroup = syntheticAudioGroup
		}
	}
	for index, track := range stream.AudioTracks {
		submission.Tracks = append(submission.Tracks, media.Track{
			Kind: media.TrackAudio, Group: syntheticAudioGroup, Name: track.Language, Language: track.Language,
			IsDefault: index == 0, Rendition: media.Rendition{Bitrate: track.Bitrate},
		})
	}
	for index := range len(submission.Renditions) + len(submission.Tracks) {
		submission.Segments = append(submission.Segments, stream.GenerateSegment(index, sequence))
	}
	// Processes with one seed produce the same bytes, so they are one publisher to the origin.
	stored, err := submission.newRecord(stream.Seed)
	if err != nil {
		return err
	}
	stored.Index, stored.IsPinned = sequence, true
	return retryDiskErrors(ctx, r.options.Logger, func() error { return r.addRecord(ctx, stored, submission.Segments) })
}
