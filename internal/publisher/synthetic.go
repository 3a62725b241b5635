package publisher

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"strconv"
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
	return runSchedules(ctx, p, plan, func(schedule *synthetic.Schedule, next uint64) sequenceRange {
		if start.IsZero() {
			return sequenceRange{first: next, last: math.MaxUint64, start: time.Now().Add(computeStartOffset(schedule, next, time.Since(callTime)))}
		}
		return sequenceRange{first: next, last: math.MaxUint64, start: start, isStartFixed: true}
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
	return runSchedules(ctx, p, plan, func(schedule *synthetic.Schedule, next uint64) sequenceRange {
		return sequenceRange{first: next, last: schedule.GetHistoryCount(), start: time.Now(), isStartFixed: true}
	})
}

// sequenceRange holds the sequence numbers that a channel has yet to submit.
type sequenceRange struct {
	first, last uint64
	// start is the end of the history.
	start        time.Time
	isStartFixed bool
}

// skipSaved continues the range after saved. Unless start is fixed, the next segment is due within one duration of that reply.
func (r *sequenceRange) skipSaved(schedule *synthetic.Schedule, saved *channelProgress) {
	r.first = saved.lastSequence + 1
	if !r.isStartFixed {
		r.start = selectEarliest(r.start, saved.replyTime.Add(schedule.SegmentDuration-schedule.GetDueOffset(r.first)))
	}
}

// rangeFunc returns the range that begins at next, the first number that is not saved.
type rangeFunc func(schedule *synthetic.Schedule, next uint64) sequenceRange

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
		lastSequence, err := r.findLastSequence(ctx, queue, schedule)
		if err != nil {
			return err
		}
		if err := r.submitRange(ctx, queue, schedule, getRange(schedule, lastSequence+1)); err != nil {
			return err
		}
		if err := r.changed.WaitUntil(ctx, &r.mutex, func() bool { return len(queue.records) == 0 }); err != nil || !queue.isAheadOfOrigin.Load() {
			return err
		}
	}
}

// findLastSequence returns the number of the last segment that the schedule's session has spooled, or else that the origin has saved.
func (r planRun) findLastSequence(ctx context.Context, queue *channelQueue, schedule *synthetic.Schedule) (lastSequence uint64, err error) {
	if _, state := r.GetLastSubmission(schedule.Channel, schedule.Session); schedule.Session != 0 && state != nil {
		err = json.Unmarshal(state, &lastSequence)
		return lastSequence, err
	}
	status, err := queue.fetchChannelStatus(ctx)
	return status.LastSequence, err
}

func (r planRun) submitRange(ctx context.Context, queue *channelQueue, schedule *synthetic.Schedule, pending sequenceRange) error {
	maxBacklog := min(maxSyntheticBacklog, int64(r.options.MaxSpoolSize)/2)
	// An empty queue always accepts a record, so that one channel's history does not delay the others.
	hasFreeSpace := func() bool {
		return len(queue.records) == 0 || r.spoolLength < maxBacklog && len(queue.records) < 2*maxBatchCount
	}
	for pending.first <= pending.last && !queue.isAheadOfOrigin.Load() {
		dueTime := pending.start.Add(schedule.GetDueOffset(pending.first))
		if err := wait.SleepUntil(ctx, dueTime); err != nil {
			return err
		}
		if err := r.changed.WaitUntil(ctx, &r.mutex, hasFreeSpace); err != nil {
			return err
		}
		// Another publisher is ahead, or the origin has begun the channel above the numbers of freed names.
		if saved := queue.pinnedProgress.Swap(nil); saved != nil && saved.lastSequence >= pending.first {
			pending.skipSaved(schedule, saved)
			continue
		}
		if err := r.submitSequence(ctx, schedule, pending.first, dueTime); err != nil {
			return err
		}
		pending.first++
	}
	return nil
}

func (r planRun) submitSequence(ctx context.Context, schedule *synthetic.Schedule, sequence uint64, dueTime time.Time) error {
	if err := r.generators.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.generators.Release(1)
	stream := &schedule.Stream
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
	if schedule.Session != 0 {
		submission.Session, submission.ResumesSource, submission.SourceState = schedule.Session, true, strconv.AppendUint(nil, sequence, 10)
		// A failed submission has become a gap, so a retry would shift all later numbers.
		_, err := r.Submit(ctx, submission)
		return err
	}
	// Processes with one seed produce the same bytes, so they are one publisher to the origin.
	stored, err := submission.newRecord(stream.Seed)
	if err != nil {
		return err
	}
	stored.Index, stored.IsPinned = sequence, true
	for {
		changed := r.changed.Watch()
		err := retryDiskErrors(ctx, r.options.Logger, func() error { return r.addRecord(ctx, stored, submission.Segments) })
		if !errors.Is(err, ErrSpoolFull) || stored.fileLength > int64(r.options.MaxSpoolSize) {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
