package origin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/background"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/origin/storage"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// compactionLength is the least log growth between snapshots. A restart
	// replays at most this much, or as much as the snapshot holds.
	compactionLength = 1 << 20
	// readInterval is the period of quorum confirmations. It is below
	// feed.HeartbeatInterval, because a lookup that asserts absence waits for the next one.
	readInterval = 100 * time.Millisecond
)

var errSuperseded = errors.New("the other replicas have continued without entries of this one; start it again, and it archives its log and copies theirs")

var errFilesRemoved = errors.New("files were removed from data_directory; start the replica again, and it copies them from its peers")

type server struct {
	env         *node.Environment
	settings    config.OriginSettings
	storage     *storage.Storage
	failpoints  storage.FailpointHook
	window      *feed.Window
	metrics     *metrics
	startTime   time.Time
	peers       map[uint64]*peerLink
	repairLimit *background.Limit
	// A backlog has a queue of its own, so that it takes only a fixed share from live uploads.
	liveUploads, backlogUploads *uploadQueue
	// lifetime is cancelled when the replica stops, which is before the requests' contexts are.
	lifetime context.Context
	// tasks holds the goroutines that use the storage.
	tasks       sync.WaitGroup
	requestStop context.CancelCauseFunc

	// mutex guards the fields below, and is held during every replica.Host call.
	mutex     sync.Mutex
	replica   *replica.Replica
	isStopped bool
	logQueue  logQueue
	// diskError, archiveCount and lastMaintenanceTime are the results of the last disk maintenance.
	diskError           error
	archiveCount        int
	lastMaintenanceTime time.Time
	// confirmedReadID is the latest confirmed read. A read's ID is the uptime at which it was requested.
	confirmedReadID uint64
	// progress is notified when a read is confirmed or a fetch ends.
	progress wait.Signal
	// isActive is set from replica.PhaseActive on. It needs no mutex.
	isActive atomic.Bool
}

// Run runs an origin replica until ctx is cancelled.
func Run(ctx context.Context, env *node.Environment) error {
	return runWithFailpoints(ctx, env, func(storage.Failpoint) error { return nil })
}

func runWithFailpoints(stopRequest context.Context, env *node.Environment, failpoints storage.FailpointHook) error {
	ctx, cancel := context.WithCancel(context.WithoutCancel(stopRequest))
	defer cancel()
	s := &server{
		lifetime: ctx, env: env, settings: env.GetConfig().Origin, failpoints: failpoints, window: feed.NewWindow(), startTime: time.Now(),
		lastMaintenanceTime: time.Now(), logQueue: newLogQueue(), liveUploads: newUploadQueue(maxLiveWeight), backlogUploads: newUploadQueue(maxBacklogWeight),
		repairLimit: background.NewLimit(replica.MaxRepairFetchCount),
	}
	stopRequest, s.requestStop = context.WithCancelCause(stopRequest)
	defer s.requestStop(nil)
	var contents replica.Disk
	var err error
	s.storage, contents, err = storage.Open(storage.Options{
		Path: env.GetNode().DataDirectory, ReservedSpace: int64(s.settings.MinFreeSpace / 2), Failpoints: failpoints, Logger: env.Logger,
	})
	if err != nil {
		return fmt.Errorf("open data_directory: %w", err)
	}
	defer s.storage.Close()
	if err := s.startRevocations(ctx); err != nil {
		return err
	}

	replicaConfig := replica.Config{
		ID: getReplicaID(env.GetNode().Index), Retention: s.settings.Retention, ChannelRetention: s.settings.ChannelRetention, CompactionLength: compactionLength,
		SuspensionDelay: replica.SuspensionDelay, Logger: env.Logger,
	}
	rand.Read(replicaConfig.Seed[:])
	s.peers = newPeerLinks(ctx, env, replicaConfig.ID)
	s.replica = replica.New(replicaConfig, contents, s)
	s.replica.SetRepairLimit(s.repairLimit.GetCount())
	s.metrics = newMetrics(env.Metrics, s.getStatus)
	env.Metrics.MustRegister(missedMediaCollector(s.measureMissedMedia))
	s.registerHandlers()
	env.SetStatusSource(func() any { return s.getStatus() })
	env.SetReadinessCheck(s.checkReadiness)

	for _, task := range []func(context.Context){s.writeLog, s.maintainDisk, s.scrubFiles, s.runTimers} {
		s.tasks.Go(func() { task(ctx) })
	}
	for peerID := range s.peers {
		s.tasks.Go(func() { s.receiveMessages(ctx, peerID, replicaConfig.ID) })
	}
	<-stopRequest.Done()
	s.prepareStop(ctx)
	cancel()
	s.updateReplica(func() { s.isStopped = true })
	s.tasks.Wait()
	if cause := context.Cause(stopRequest); errors.Is(cause, errSuperseded) || errors.Is(cause, errFilesRemoved) {
		return cause
	}
	return nil
}

// RequestRestart implements replica.Host. The process exits with an error, and its supervisor starts it again.
func (s *server) RequestRestart() { s.requestStop(errSuperseded) }

func getReplicaID(configIndex int) uint64 { return uint64(configIndex) + 1 }

func (s *server) registerHandlers() {
	s.env.Handle("GET "+messagesPath+"{receiver}", http.HandlerFunc(s.serveMessages), pki.RoleOrigin)
	s.env.Handle("GET "+filesPath+"{digest}", http.HandlerFunc(s.serveFile), pki.RoleOrigin)
	s.env.Handle("GET "+RequestedSegmentsPath, http.HandlerFunc(s.serveRequestedSegments), pki.RoleAdmin, pki.RoleMonitor)
	s.env.Handle("POST "+RecoverWithoutPath+"{name}", http.HandlerFunc(s.serveRecoverWithout), pki.RoleAdmin)
	s.env.Handle("POST "+upload.EntriesPath, http.HandlerFunc(s.serveUpload), pki.RolePublisher)
	s.env.Handle("POST "+upload.CandidatesPath, http.HandlerFunc(s.serveUpload), pki.RolePublisher)
	s.env.Handle("POST "+upload.DecisionsPath, http.HandlerFunc(s.serveDecisions), pki.RolePublisher)
	s.env.Handle("GET "+upload.ChannelsPath+"{channel}", http.HandlerFunc(s.serveChannelStatus), pki.RolePublisher)
	s.env.Handle("GET "+upload.HealthPath, http.HandlerFunc(s.serveUploadHealth), pki.RolePublisher)
	feedHandler := feed.NewHandler(s, s.env.Metrics)
	if !node.HasBBR() {
		feedHandler = feed.RecommendRanges(feedHandler)
	}
	s.env.Handle(feed.PathPrefix, s.requireRecovered(feedHandler), pki.RoleShield, pki.RoleAdmin)
}

func (s *server) requireRecovered(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !s.isActive.Load() {
			http.Error(writer, replica.ErrRecovering.Error(), http.StatusServiceUnavailable)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

// updateReplica runs action with exclusive access to the replica, and publishes a newly confirmed read.
func (s *server) updateReplica(action func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	action()
	readID := s.replica.GetConfirmedReadID()
	if readID == s.confirmedReadID {
		return
	}
	s.confirmedReadID = readID
	if s.isCurrent() {
		s.window.Confirm(time.Now())
	}
	s.progress.Notify()
}

// getConfirmedTime returns a time before which no entry was committed that the replica lacks.
func (s *server) getConfirmedTime() time.Time {
	return s.startTime.Add(time.Duration(s.confirmedReadID))
}

// isCurrent reports whether a quorum has recently confirmed that the replica lacks no entry.
func (s *server) isCurrent() bool {
	return s.confirmedReadID != 0 && time.Since(s.getConfirmedTime()) < feed.StaleAge
}

func (s *server) runTimers(ctx context.Context) {
	tickTicker, readTicker := time.NewTicker(replica.TickInterval), time.NewTicker(readInterval)
	defer tickTicker.Stop()
	defer readTicker.Stop()
	for {
		select {
		case <-tickTicker.C:
			s.feedReplica(func() {
				s.replica.Tick()
				s.isActive.Store(s.replica.GetServedTimelines() != nil)
				s.env.SetReady(s.replica.GetTimelines() != nil)
			})
		case <-readTicker.C:
			s.feedReplica(func() { s.replica.RequestRead(uint64(time.Since(s.startTime))) })
		case <-ctx.Done():
			return
		}
	}
}

// feedReplica is updateReplica for ticks and messages. It drops them while the
// log cannot be written, so that the replica behaves like a paused one and its queues stay bounded.
func (s *server) feedReplica(action func()) {
	s.updateReplica(func() {
		if s.logQueue.checkWritable() == nil {
			action()
		}
	})
}

// RunInBackground implements replica.Host.
func (s *server) RunInBackground(work func() func()) {
	if !s.isStopped {
		s.tasks.Go(func() { s.updateReplica(work()) })
	}
}

// PublishEntries implements replica.Host.
func (s *server) PublishEntries(timelineID, position uint64, entries []*media.Entry) {
	if timelineID == 0 {
		return
	}
	now := time.Now()
	update := feed.Update{Status: feed.Status{TimelineID: timelineID, Position: position}}
	for _, entry := range entries {
		// An earlier release accepted sequence numbers that no node can request.
		if entry.Sequence < feed.MaxSequence {
			update.Records = append(update.Records, feed.Record{Entry: entry, SavedTime: s.estimateSavedTime(now, entry)})
		}
	}
	s.window.Apply(update)
}

// commitAllowance covers the time from a proposal to its commit between distant replicas. See journal/due-time.md.
const commitAllowance = feed.EarlyTolerance

// estimateSavedTime returns when a newly applied entry was committed, on the monotonic clock. A current replica applies
// an entry as it is committed. Any other relies on the proposer's wall clock, unless that contradicts the last confirmation:
// edges absorb a save that seems late, but one that seems early moves their viewers' playheads.
func (s *server) estimateSavedTime(now time.Time, entry *media.Entry) time.Time {
	proposalAge := now.Sub(entry.SavedAt)
	if s.isCurrent() || s.confirmedReadID != 0 && proposalAge > now.Sub(s.getConfirmedTime()) {
		return now
	}
	return now.Add(commitAllowance - max(commitAllowance, proposalAge))
}
