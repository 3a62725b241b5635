package publisher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/system/disk"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// DefaultMaxSpoolSize holds 2 hours of five renditions from 0.4 to 8 Mbit/s.
	DefaultMaxSpoolSize = 16 * units.GiB
	// maxBufferedLength bounds the segments in memory for uploads, and fits the longest renditions of an entry.
	maxBufferedLength = media.MaxRenditionCount * media.MaxSegmentLength
	// maxUnsyncedLength bounds the records that wait in memory because the spool's disk has failed.
	maxUnsyncedLength = 256 << 20
)

// ErrSpoolFull means that a submission was not stored, because the spool has reached its size limit.
var ErrSpoolFull = errors.New("spool is full")

// ErrNotSynced means that a submission is queued for upload, but only in memory.
var ErrNotSynced = errors.New("a crash would lose a segment that waits in memory")

// Options configures a Publisher.
type Options struct {
	SpoolDirectory string
	// MaxSpoolSize defaults to DefaultMaxSpoolSize.
	MaxSpoolSize units.Size
	// OriginAddresses holds each replica's host:port. The first is tried first.
	OriginAddresses []string
	// HTTPClient has the publisher's certificate.
	HTTPClient *http.Client
	Logger     *slog.Logger
	// OnEvent is optional. It is called concurrently for different channels.
	OnEvent func(Event)
}

// Publisher is a spool with its uploads. Its methods are safe for concurrent use.
type Publisher struct {
	options     Options
	spool       spool
	publisherID uint64
	origin      *originClient
	buffers     *semaphore.Weighted
	backlog     *backlogQueue
	// unsyncedBytes counts the contents of records.
	unsyncedBytes *semaphore.Weighted
	// newChannels hands each channel to Run.
	newChannels chan *channelQueue

	// mutex guards the fields below, and the records of every channel.
	mutex       sync.Mutex
	channels    map[string]*channelQueue
	spoolLength int64
	recordCount int
	// changed is notified when a record leaves the spool.
	changed wait.Signal
}

// Open locks the spool directory and loads the submissions that an earlier process has left.
func Open(options Options) (*Publisher, error) {
	options.MaxSpoolSize = cmp.Or(options.MaxSpoolSize, DefaultMaxSpoolSize)
	directory, err := disk.OpenDirectory(options.SpoolDirectory)
	if err != nil {
		return nil, fmt.Errorf("open spool: %w", err)
	}
	p := &Publisher{
		options: options, spool: spool{directory}, buffers: semaphore.NewWeighted(maxBufferedLength),
		unsyncedBytes: semaphore.NewWeighted(maxUnsyncedLength),
		origin:        newOriginClient(options),
		backlog:       newBacklogQueue(),
		newChannels:   make(chan *channelQueue, feed.MaxChannelCount),
		channels:      make(map[string]*channelQueue),
	}
	if err := p.loadSpool(); err != nil {
		return nil, errors.Join(fmt.Errorf("load spool: %w", err), directory.Close())
	}
	return p, nil
}

func (p *Publisher) loadSpool() (err error) {
	if p.publisherID, err = p.spool.loadPublisherID(); err != nil {
		return err
	}
	if err := errors.Join(disk.CreateDirectory(p.spool.GetPath(knownName)), disk.CreateDirectory(p.spool.GetPath(countsName))); err != nil {
		p.options.Logger.Warn("the spool cannot record where channels end", "error", err)
	}
	directories, err := os.ReadDir(p.spool.GetPath(channelsName))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for _, directory := range directories {
		if directory.IsDir() {
			if err := p.loadChannel(directory.Name()); err != nil {
				return err
			}
		}
	}
	p.loadRunningChannels()
	return nil
}

// loadRunningChannels opens the channels whose sessions become idle unless their encoders return.
func (p *Publisher) loadRunningChannels() {
	// Without the directory, the origin waits for those sessions until its timeout.
	files, _ := os.ReadDir(p.spool.GetPath(knownName))
	for _, file := range files {
		if len(p.channels) < cap(p.newChannels)/2 && slices.ContainsFunc(p.loadKnownState(file.Name()).Sessions, sessionState.wasRunning) {
			p.inspectChannel(file.Name(), func(*channelQueue) {})
		}
	}
}

// Close unlocks the spool directory, after Run has returned.
func (p *Publisher) Close() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, queue := range p.channels {
		queue.spoolUnsynced()
	}
	return p.spool.Close()
}

// Run uploads until ctx is cancelled, and then returns nil. It retries
// every failure and refusal of the origin, each channel by itself.
func (p *Publisher) Run(ctx context.Context) error {
	uploaders, groupCtx := errgroup.WithContext(ctx)
	uploaders.Go(func() error {
		p.origin.monitorHealth(groupCtx)
		return nil
	})
	for {
		select {
		case queue := <-p.newChannels:
			uploaders.Go(func() error { return queue.uploadRecords(groupCtx) })
		case <-groupCtx.Done():
			if err := uploaders.Wait(); ctx.Err() == nil {
				return err
			}
			return nil
		}
	}
}

// RunSource is Run while source submits. It returns when source does, or when either fails.
func (p *Publisher) RunSource(ctx context.Context, source func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	uploadErr := make(chan error, 1)
	go func() {
		defer cancel()
		uploadErr <- p.Run(ctx)
	}()
	sourceErr := source(ctx)
	cancel()
	return cmp.Or(<-uploadErr, sourceErr)
}

// Submit returns once submission is synced in the spool. It follows the
// session's earlier submissions at the origin. The index identifies it in SubmitLate.
// If the spool is full or fails, Submit returns an error. Unless that is ErrNotSynced, a gap replaces submission.
func (p *Publisher) Submit(ctx context.Context, submission *Submission) (index uint64, err error) {
	stored, err := submission.newRecord(p.publisherID)
	if err != nil {
		return 0, err
	}
	err = p.addRecord(ctx, stored, submission.Segments)
	return stored.Index, err
}

// SubmitLate fills gaps of the submission of the same Session that had index. Only the late elements of Segments are set.
func (p *Publisher) SubmitLate(ctx context.Context, index uint64, submission *Submission) error {
	stored, err := submission.newRecord(p.publisherID)
	if err != nil {
		return err
	}
	stored.Index, stored.Entry.IsLate = index, true
	return p.addRecord(ctx, stored, submission.Segments)
}

// Flush returns once the origin has acknowledged or refused every submission.
func (p *Publisher) Flush(ctx context.Context) error {
	return p.changed.WaitUntil(ctx, &p.mutex, func() bool { return p.recordCount == 0 })
}

func (p *Publisher) addRecord(ctx context.Context, stored *record, segments [][]byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	queue, err := p.acquireChannel(stored.Entry.Channel)
	if err != nil {
		return err
	}
	defer p.releaseChannel(queue)
	return queue.appendRecord(stored, segments)
}

// acquireChannel returns a queue that stays in the table until releaseChannel.
func (p *Publisher) acquireChannel(name string) (*channelQueue, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.channels[name] == nil {
		if len(p.newChannels) == cap(p.newChannels) || len(p.channels) == cap(p.newChannels) && !p.removeIdleChannel() {
			return nil, fmt.Errorf("channel %s exceeds the limit of %d channels with unsaved segments", name, cap(p.newChannels))
		}
		p.channels[name] = &channelQueue{Publisher: p, name: name, wakeup: make(chan struct{}, 1), removed: make(chan struct{})}
		p.channels[name].events = eventReporter{origin: p.origin, onEvent: p.options.OnEvent}
		p.channels[name].restoreKnownState()
		p.newChannels <- p.channels[name]
	}
	p.channels[name].userCount++
	return p.channels[name], nil
}

func (p *Publisher) releaseChannel(queue *channelQueue) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	queue.userCount, queue.lastUseTime = queue.userCount-1, time.Now()
}

// inspectChannel calls inspect under the mutex, unless the channel exceeds the limit.
func (p *Publisher) inspectChannel(name string, inspect func(*channelQueue)) {
	queue, err := p.acquireChannel(name)
	if err != nil {
		return
	}
	defer p.releaseChannel(queue)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	inspect(queue)
}

// removeIdleChannel removes the least recently used channel without records, and reports whether there was one. The caller holds the mutex.
func (p *Publisher) removeIdleChannel() bool {
	var oldest *channelQueue
	for _, queue := range p.channels {
		if len(queue.records) == 0 && queue.userCount == 0 && (oldest == nil || queue.lastUseTime.Before(oldest.lastUseTime)) {
			oldest = queue
		}
	}
	if oldest == nil {
		return false
	}
	if err := p.spool.removeChannel(oldest.name); err != nil {
		p.options.Logger.Warn("spool directory was not removed", "channel", oldest.name, "error", err)
	}
	delete(p.channels, oldest.name)
	close(oldest.removed)
	return true
}

func (p *Publisher) reportDamage(err error) {
	p.options.Logger.Error("spooled data is lost", "error", err)
}
