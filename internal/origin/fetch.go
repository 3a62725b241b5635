package origin

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/background"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/origin/storage"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

// filesPath, followed by a digest, returns a segment file. Status 410 means that
// the replica has no intact copy; 404 could also come from a replica of another version.
const filesPath = "/origin/v1/files/"

// CancelFetches implements replica.Host.
func (s *server) CancelFetches(peerID uint64) {
	peer := s.peers[peerID]
	peer.cancelFetches()
	peer.fetchContext, peer.cancelFetches = context.WithCancel(s.lifetime)
}

// FetchFile implements replica.Host.
func (s *server) FetchFile(peerID uint64, segment upload.Segment) {
	peer := s.peers[peerID]
	ctx, repairCount := peer.fetchContext, s.replica.CountRepairs()
	s.RunInBackground(func() func() {
		result := replica.FetchStored
		if err := s.copyFile(ctx, s.getPeerAddress(peerID), segment, &peer.roundTrip, repairCount); err == nil {
			s.metrics.fetchedBytes.Add(float64(segment.Length))
		} else {
			s.env.Logger.Debug("fetch from a peer failed", "peer", peer.name, "error", err)
			result = replica.FetchFailed
			if status, isStatusError := errors.AsType[*httpcall.StatusError](err); isStatusError && status.StatusCode == http.StatusGone {
				result = replica.FetchNotFound
			}
		}
		return func() {
			s.replica.SetRepairLimit(s.repairLimit.GetCount())
			s.replica.HandleFetchResult(segment.Digest, result)
			s.progress.Notify()
		}
	})
}

// copyFile passes the duration of the transfer, beside which repairCount repairs run, to s.repairLimit.
func (s *server) copyFile(ctx context.Context, address string, segment upload.Segment, roundTrip *background.RoundTripEstimate, repairCount int) error {
	if err := s.storage.Segments.CheckSpace(segment); err != nil {
		return err
	}
	requestTime := time.Now()
	body, err := httpcall.OpenURL(ctx, s.env.HTTPClient, "https://"+address+filesPath+segment.Digest.String())
	if err != nil {
		return err
	}
	defer body.Close()
	startTime := time.Now()
	roundTrip.RecordSample(startTime, startTime.Sub(requestTime))
	commit, err := s.storage.Segments.ReceiveSegment(body, segment)
	if err != nil {
		return err
	}
	s.repairLimit.RecordTransfer(time.Now(), background.Transfer{
		Duration: time.Since(startTime), ReceivedLength: segment.Length, Length: segment.Length, BackgroundCount: repairCount, RoundTrip: roundTrip.GetRoundTrip(),
	})
	return commit()
}

// serveFile answers in every phase: a digest proves the bytes, and peers that recover together need each other's files.
func (s *server) serveFile(writer http.ResponseWriter, request *http.Request) {
	var digest media.Digest
	if err := digest.UnmarshalText([]byte(request.PathValue("digest"))); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	switch reader, err := s.openSegment(digest); {
	case errors.Is(err, storage.ErrDamaged):
		writer.WriteHeader(http.StatusGone)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusInternalServerError)
	default:
		defer reader.Close()
		writer.Header().Set("Content-Type", "application/octet-stream")
		writer.Header().Set("Content-Length", strconv.Itoa(reader.Length))
		_, _ = io.Copy(writer, reader) // The peer repeats a fetch that ends early.
	}
}
