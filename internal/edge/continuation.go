package edge

import (
	"context"
	"errors"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/edge/admission"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/checkpoint"
	"github.com/bolero-sports/spillway/internal/transport/viewerhttp"
)

const (
	// fileTimeout is about what a player waits for the rest of a segment.
	fileTimeout, fileRetryInterval = 10 * time.Second, 50 * time.Millisecond
	// restartMoveTimeout lets a native viewer finish a segment and attach to another edge. One that stays attaches to the next process.
	restartMoveTimeout = 5 * time.Second
)

// inheritSessions must precede the engines' start, so that no native viewer takes the slot of a continued connection.
func (s *httpsService) inheritSessions() {
	for _, continuation := range s.inherited {
		s.handler.InheritSession(continuation.Checkpoint.Session)
	}
	if len(s.inherited) > 0 {
		s.shared.PrepareAdmission = s.handler.AdmitInherited
	}
}

// newCheckpointOptions saves the connections in the supervisor, if there is one, and continues those of the previous process.
func (s *httpsService) newCheckpointOptions(ctx context.Context) viewerhttp.CheckpointOptions {
	options := viewerhttp.CheckpointOptions{
		RestoreSession: s.handler.RestoreSession, RecordEgress: s.RecordEgress,
		OpenFile: func(name string) ([]byte, error) { return s.openFile(ctx, name) },
	}
	if s.connections == nil {
		return options
	}
	if len(s.inherited) > 0 {
		s.env.Logger.Info("continuing the connections of the previous process", "connection_count", len(s.inherited))
	}
	options.Stores, options.Continuations = []checkpoint.Store{s.connections}, s.continuations
	if s.env.GetNode().HasServiceAddress() {
		options.Stores = append(options.Stores, s.startResumer(ctx))
		options.IsHandedOver = func() bool { return ctx.Err() != nil && (s.isHandingOver.Load() || s.env.CheckServiceAddress() != nil) }
	}
	go func(inherited []checkpoint.Continuation) {
		for _, continuation := range inherited {
			s.continueConnection(ctx, continuation)
		}
	}(s.inherited)
	s.inherited = nil
	return options
}

func (s *httpsService) continueConnection(ctx context.Context, continuation checkpoint.Continuation) {
	select {
	case s.continuations <- continuation:
	case <-ctx.Done():
		continuation.Socket.Close()
	}
}

// openFile returns the bytes of a name from feed.SegmentRequest.FormatName. The relay verifies their digest.
func (s *httpsService) openFile(ctx context.Context, name string) ([]byte, error) {
	request, err := feed.ParseSegmentName(name)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, fileTimeout)
	defer cancel()
	for {
		segment, err := s.relay.GetRequestedSegment(ctx, request)
		if err == nil && len(segment) == request.Length {
			return segment[request.Start:request.End], nil
		}
		if errors.Is(err, media.ErrExpired) || wait.Sleep(ctx, fileRetryInterval) != nil {
			return nil, errors.Join(err, ctx.Err())
		}
	}
}

// moveNativeViewers precedes a restart that leaves the HLS viewers to the next process.
func (s *server) moveNativeViewers(ctx context.Context) {
	hasNativeViewers := func() bool {
		load := s.shared.Ledger.GetLoad()
		return load.ViewerCount > load.TransportViewerCounts[admission.TransportHLS]
	}
	if !hasNativeViewers() {
		return
	}
	s.https.isRestarting.Store(!s.departure.isDraining())
	timeout := min(restartMoveTimeout, s.shared.Settings.Load().DrainTimeout)
	s.setDrainDeadline(time.Now().Add(timeout+time.Minute), true) // The deadline would evict the HLS viewers too.
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for hasNativeViewers() && wait.Sleep(ctx, drainPollInterval) == nil {
	}
}
