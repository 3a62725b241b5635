package publisher

import (
	"context"
	"errors"
	"math"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/media/synthetic"
	"github.com/bolero-sports/spillway/internal/upload"
	"github.com/bolero-sports/spillway/internal/wait"
)

const (
	// maxSyntheticBacklog is the spool size above which generation waits. Synthetic segments can be generated later.
	maxSyntheticBacklog = 256 << 20
	// maxGeneratorCount bounds the entries that are in memory for the spool.
	maxGeneratorCount = 16
	// spoolRetryInterval limits the warnings about a full or failing disk.
	spoolRetryInterval = time.Second
)

// planRun publishes the channels of a plan.
type planRun struct {
	*Publisher
	generators *semaphore.Weighted
}

// RunPlan submits synthetic segments until ctx is done. Each channel continues
// after its last saved sequence number, and overdue segments follow without pacing.
// If start is zero, each channel's next segment after its history is due after its phase.
func RunPlan(ctx context.Context, p *Publisher, plan *synthetic.Plan, start time.Time) error {
	return runSchedules(ctx, p, plan, func(ctx context.Context, run planRun, schedule *synthetic.Schedule, next uint64) error {
		channelStart := start
		if start.IsZero() {
			channelStart = time.Now().Add(schedule.Phase - schedule.GetDueOffset(max(next, schedule.GetHistoryCount()+1)))
		}
		return run.submitRange(ctx, schedule, next, math.MaxUint64, channelStart)
	})
}

// SaveHistory returns once the origin has the history of every channel of plan.
func SaveHistory(ctx context.Context, p *Publisher, plan *synthetic.Plan) error {
	err := runSchedules(ctx, p, plan, func(ctx context.Context, run planRun, schedule *synthetic.Schedule, next uint64) error {
		return run.submitRange(ctx, schedule, next, schedule.GetHistoryCount(), time.Now())
	})
	if err != nil {
		return err
	}
	return p.Flush(ctx)
}

// runSchedules calls runSchedule for every channel, with the first sequence number that is not saved.
func runSchedules(ctx context.Context, p *Publisher, plan *synthetic.Plan,
	runSchedule func(ctx context.Context, run planRun, schedule *synthetic.Schedule, next uint64) error,
) error {
	if err := p.Flush(ctx); err != nil {
		return err
	}
	run := planRun{p, semaphore.NewWeighted(maxGeneratorCount)}
	channels, ctx := errgroup.WithContext(ctx)
	for _, schedule := range plan.Schedules {
		channels.Go(func() error {
			status, err := p.origin.getChannelStatus(ctx, schedule.Channel)
			if err != nil {
				return err
			}
			return runSchedule(ctx, run, &schedule, status.LastSequence+1)
		})
	}
	return channels.Wait()
}

func (r planRun) submitRange(ctx context.Context, schedule *synthetic.Schedule, first, last uint64, start time.Time) error {
	queue, err := r.getOrAddChannel(schedule.Channel)
	if err != nil {
		return err
	}
	maxBacklog := min(maxSyntheticBacklog, int64(r.options.MaxSpoolSize)/2)
	// An empty queue always has room, so that one channel's history does not delay the others.
	hasFreeSpace := func() bool {
		return len(queue.records) == 0 || r.spoolLength < maxBacklog && len(queue.records) < 2*upload.MaxEntryCount
	}
	for sequence := first; sequence <= last; sequence++ {
		if err := wait.SleepUntil(ctx, start.Add(schedule.GetDueOffset(sequence))); err != nil {
			return err
		}
		if err := r.waitUntil(ctx, hasFreeSpace); err != nil {
			return err
		}
		if err := r.submitSequence(ctx, &schedule.Stream, sequence); err != nil {
			return err
		}
	}
	return nil
}

func (r planRun) submitSequence(ctx context.Context, stream *synthetic.Stream, sequence uint64) error {
	if err := r.generators.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.generators.Release(1)
	submission := &Submission{Channel: stream.Channel, Duration: stream.SegmentDuration, TargetDuration: stream.SegmentDuration}
	for index, bitrate := range stream.Bitrates {
		submission.Renditions = append(submission.Renditions, media.Rendition{Bitrate: bitrate})
		submission.Segments = append(submission.Segments, stream.GenerateSegment(index, sequence))
	}
	// Processes with one seed produce the same bytes, so they are one publisher to the origin.
	stored, err := submission.newRecord(stream.Seed)
	if err != nil {
		return err
	}
	stored.Index, stored.IsPinned = sequence, true
	// Returning a disk error would also stop the uploads, which are what frees the disk.
	for {
		err := r.addRecord(ctx, stored, submission.Segments)
		if _, isDiskError := errors.AsType[syscall.Errno](err); !isDiskError {
			return err
		}
		r.options.Logger.Warn("spool write failed; retrying", "error", err)
		if err := wait.Sleep(ctx, spoolRetryInterval); err != nil {
			return err
		}
	}
}
