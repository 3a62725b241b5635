package origin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/origin/storage"
	"github.com/bolero-sports/spillway/internal/origin/timeline"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	// uploadTimeout frees the resources of an upload that is not saved. It counts from the last byte, because an uplink can be of any speed.
	uploadTimeout = time.Minute
	// quorumTimeout is the time without a quorum after which a replica sends publishers elsewhere. It outlasts an election.
	quorumTimeout = 1500 * time.Millisecond
	// maxConcurrentSyncs bounds one upload's open files. Concurrent syncs share a journal commit.
	maxConcurrentSyncs = 8
	// maxDecisionQueryLength fits upload.MaxEntryCount keys.
	maxDecisionQueryLength = 16 << 10
)

var errNoQuorum = errors.New("replica has no quorum")

func (s *server) serveUploadHealth(writer http.ResponseWriter, _ *http.Request) {
	var err error
	s.updateReplica(func() { err = s.checkUploadsAccepted() })
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	writer.WriteHeader(http.StatusNoContent)
}

func (s *server) checkUploadsAccepted() error {
	if err := errors.Join(s.logQueue.checkWritable(), s.replica.CheckUploadsAccepted()); err != nil {
		return err
	}
	if s.isStopped || !s.hasRecentQuorum() {
		return errNoQuorum
	}
	return nil
}

func (s *server) hasRecentQuorum() bool {
	return s.confirmedReadID != 0 && time.Since(s.getConfirmedTime()) <= quorumTimeout
}

func (s *server) serveChannelStatus(writer http.ResponseWriter, request *http.Request) {
	channel := request.PathValue("channel")
	if err := s.waitForConfirmation(request.Context()); err != nil {
		http.Error(writer, errNoQuorum.Error(), http.StatusServiceUnavailable)
		return
	}
	var reply upload.ChannelReply
	s.updateReplica(func() {
		timelines := s.replica.GetServedTimelines()
		reply = upload.ChannelReply{ChannelStatus: timelines.GetChannelStatus(channel), Lease: timelines.GetLease(channel, s.GetReplicaTime)}
	})
	httpcall.WriteJSON(writer, reply)
}

func (s *server) serveDecisions(writer http.ResponseWriter, request *http.Request) {
	var query upload.DecisionQuery
	err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxDecisionQueryLength)).Decode(&query)
	if len(query.Keys) > upload.MaxEntryCount {
		err = fmt.Errorf("keys must have at most %d elements, got %d", upload.MaxEntryCount, len(query.Keys))
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	var reply upload.DecisionReply
	s.updateReplica(func() {
		timelines := cmp.Or(s.replica.GetServedTimelines(), &timeline.State{})
		for _, key := range query.Keys {
			reply.Decisions = append(reply.Decisions, timelines.GetDecision(query.Channel, key))
		}
	})
	httpcall.WriteJSON(writer, reply)
}

func (s *server) serveUpload(writer http.ResponseWriter, request *http.Request) {
	startTime := time.Now()
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	body := newUploadBody(writer, request, cancel)
	defer body.timeout.Stop()
	defer context.AfterFunc(s.lifetime, cancel)()
	controller := http.NewResponseController(writer)
	// This fails only on a closed connection, which the next read reports.
	defer context.AfterFunc(ctx, func() { _ = controller.SetReadDeadline(time.Now()) })()
	entries, err := upload.ReadManifest(body)
	if err == nil {
		err = upload.ValidateEndpoint(request.URL.Path, entries)
	}
	if err != nil {
		s.refuseUpload(writer, err, http.StatusBadRequest)
		return
	}
	result, err := s.saveUpload(ctx, entries, uploadRequest{
		writer: writer, body: body, startTime: startTime,
		isBacklog: request.Header.Get(upload.BacklogHeader) != "", needsReceipt: request.Header.Get(upload.ReceiptHeader) != "",
	})
	switch {
	case errors.Is(err, storage.ErrDamaged), errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, io.EOF):
		s.refuseUpload(writer, err, http.StatusBadRequest)
	case err != nil:
		s.refuseUpload(writer, err, http.StatusServiceUnavailable)
	default:
		s.metrics.uploads.WithLabelValues(string(result.Outcome)).Inc()
		s.metrics.uploadDuration.Observe(time.Since(startTime).Seconds())
		httpcall.WriteJSON(writer, result)
		if controller.Flush() == nil {
			_ = s.failpoints(storage.AfterAcknowledgement) // No step remains that could fail.
		}
	}
}

func (s *server) refuseUpload(writer http.ResponseWriter, err error, statusCode int) {
	outcome := "unavailable"
	if statusCode == http.StatusBadRequest {
		outcome = "invalid"
	}
	s.metrics.uploads.WithLabelValues(outcome).Inc()
	s.env.Logger.Debug("upload failed", "error", err)
	http.Error(writer, err.Error(), statusCode)
}

// uploadRequest is an upload whose manifest has been read.
type uploadRequest struct {
	writer    http.ResponseWriter
	body      io.Reader
	startTime time.Time
	// isBacklog follows upload.BacklogHeader, and needsReceipt upload.ReceiptHeader.
	isBacklog, needsReceipt bool
}

// saveUpload is saveEntries, except that an entry which must be held does not delay those before it.
func (s *server) saveUpload(ctx context.Context, entries []upload.Entry, request uploadRequest) (upload.Result, error) {
	lastIndex := len(entries) - 1
	if lastIndex == 0 || s.getHoldDuration(entries) == 0 {
		return s.saveEntries(ctx, entries, request)
	}
	earlierRequest := request
	earlierRequest.needsReceipt = false
	result, err := s.saveUpload(ctx, entries[:lastIndex], earlierRequest)
	switch {
	case err != nil:
	case result.Outcome == upload.Saved:
		earlierDecisions := result.Decisions
		result, err = s.saveEntries(ctx, entries[lastIndex:], request)
		result.SavedCount, result.Decisions = lastIndex+result.SavedCount, append(earlierDecisions, result.Decisions...)
	default:
		_, err = io.Copy(io.Discard, request.body)
	}
	return result, err
}

// getHoldDuration returns how long entries must wait, because they are ahead of their channel's cadence.
func (s *server) getHoldDuration(entries []upload.Entry) time.Duration {
	recent := s.window.ListRecent(entries[len(entries)-1].Channel)
	if recent == nil {
		return 0
	}
	newest := recent[len(recent)-1]
	end := newest.GetEnd()
	if entries[0].IsCandidate() {
		s.updateReplica(func() { end += cmp.Or(s.replica.GetServedTimelines(), &timeline.State{}).MeasureExtension(entries) })
		if end == newest.GetEnd() {
			return 0
		}
		holdDuration := s.window.GetHoldDuration(time.Now(), newest.Channel, end)
		s.updateReplica(func() {
			holdDuration = cmp.Or(s.replica.GetServedTimelines(), &timeline.State{}).LimitHold(newest.Channel, holdDuration)
		})
		return holdDuration
	}
	for index := range entries {
		if entry := &entries[index]; entry.Channel == newest.Channel && entry.Sequence > newest.Sequence {
			end += entry.Duration
		}
	}
	return s.window.GetHoldDuration(time.Now(), newest.Channel, end)
}

// saveEntries stores the segments that follow the manifest in body, and waits for the log's decision.
func (s *server) saveEntries(ctx context.Context, entries []upload.Entry, request uploadRequest) (upload.Result, error) {
	queue := s.liveUploads
	if request.isBacklog {
		queue = s.backlogUploads
	}
	endTurn, err := queue.waitForTurn(ctx, entries)
	if err != nil {
		return upload.Result{}, err
	}
	defer endTurn()
	var uploadID uint64
	s.updateReplica(func() {
		if err = s.checkUploadsAccepted(); err == nil {
			uploadID = s.replica.BeginUpload(entries)
			s.tasks.Add(1)
		}
	})
	if err != nil {
		return upload.Result{}, err
	}
	defer s.updateReplica(func() {
		s.replica.EndUpload(uploadID)
		s.tasks.Done()
	})
	receiveTimer := time.AfterFunc(maxReceiveDuration, endTurn)
	err = s.storeSegments(upload.ListSegments(entries), request.body)
	if receiveTimer.Stop(); err != nil {
		return upload.Result{}, err
	}
	if request.isBacklog {
		request.writer.WriteHeader(http.StatusEarlyHints)
	}
	holdDuration := s.getHoldDuration(entries)
	if holdDuration > 0 {
		endTurn()
	}
	if err := wait.Sleep(ctx, holdDuration); err != nil {
		return upload.Result{}, err
	}
	if request.needsReceipt {
		request.writer.WriteHeader(http.StatusProcessing)
	}
	results := make(chan upload.Result, 1)
	s.updateReplica(func() {
		// The pending upload shares entries.
		s.addToAges(entries, time.Since(request.startTime))
		s.replica.SubmitUpload(uploadID, holdDuration, func(result upload.Result) { results <- result })
	})
	select {
	case result := <-results:
		return result, s.failpoints(storage.BeforeAcknowledgement)
	case <-ctx.Done():
		return upload.Result{}, ctx.Err()
	}
}

// addToAges makes the ages in entries, which the publisher has measured elapsed ago, those of the present.
func (s *server) addToAges(entries []upload.Entry, elapsed time.Duration) {
	for index := range entries {
		if entry := &entries[index]; entry.IsCandidate() {
			entry.Candidate.MinEndAge += elapsed
			entry.Candidate.MaxEndAge += elapsed
		} else {
			entry.Source.Age += elapsed
			entry.Source.ReplicaID, entry.Source.ProposedUnixNanos = getReplicaID(s.env.GetNode().Index), s.getLocalTime().UnixNano()
		}
	}
}

// storeSegments syncs each segment while it receives the next one.
func (s *server) storeSegments(segments []upload.Segment, body io.Reader) error {
	var syncs errgroup.Group
	syncs.SetLimit(maxConcurrentSyncs)
	for _, segment := range segments {
		commit, err := s.storage.Segments.ReceiveSegment(body, segment)
		if err != nil {
			return errors.Join(err, syncs.Wait())
		}
		syncs.Go(func() error {
			if err := commit(); err != nil {
				return err
			}
			s.updateReplica(func() { s.replica.HandleFileStored(segment) })
			return nil
		})
	}
	return syncs.Wait()
}
