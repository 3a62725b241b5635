package origin

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/origin/storage"
	"github.com/bolero-sports/spillway/internal/origin/timeline"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
)

// readTimeout bounds a lookup's wait for a quorum, and a segment request's wait for a peer's copy.
const readTimeout = time.Second

// errNotApplied means that the answer depends on entries that this replica may not have applied yet.
var errNotApplied = errors.New("answer needs a quorum confirmation")

// GetWindow implements feed.Source.
func (s *server) GetWindow() *feed.Window { return s.window }

// waitForConfirmation returns once the replica has applied every entry that was committed before the call.
func (s *server) waitForConfirmation(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	callTime := time.Now()
	if s.progress.WaitUntil(ctx, &s.mutex, func() bool { return s.getConfirmedTime().After(callTime) }) != nil {
		return feed.ErrUnavailable
	}
	return nil
}

// readChannel calls read under the mutex. If the channel is unknown or read
// returns errNotApplied, it waits for a confirmation and calls read again.
func (s *server) readChannel(ctx context.Context, name string, read func(channel *timeline.Channel, isConfirmed bool) error) error {
	attempt := func(isConfirmed bool) (err error) {
		s.updateReplica(func() {
			switch channel := s.replica.GetServedTimelines().Channels[name]; {
			case channel != nil:
				err = read(channel, isConfirmed)
			case isConfirmed:
				err = media.ErrUnknownChannel
			default:
				err = errNotApplied
			}
		})
		return err
	}
	if err := attempt(false); !errors.Is(err, errNotApplied) {
		return err
	}
	if err := s.waitForConfirmation(ctx); err != nil {
		return err
	}
	return attempt(true)
}

// ListEntries implements feed.Source.
func (s *server) ListEntries(ctx context.Context, name string, from uint64, count int) ([]*media.Entry, error) {
	return s.listEntries(ctx, name, from, count, true)
}

// ListUnconfirmedEntries implements feed.QuorumSource.
func (s *server) ListUnconfirmedEntries(ctx context.Context, name string, from uint64, count int) ([]*media.Entry, error) {
	return s.listEntries(ctx, name, from, count, false)
}

func (s *server) listEntries(ctx context.Context, name string, from uint64, count int, confirmsGaps bool) (entries []*media.Entry, err error) {
	err = s.readChannel(ctx, name, func(channel *timeline.Channel, isConfirmed bool) error {
		// Expiry is permanent, so even a replica that is behind may report it.
		if firstSequence := channel.GetFirstSequence(); from+uint64(count) <= firstSequence && from < firstSequence {
			return media.ErrExpired
		}
		entries = channel.ListEntries(from, count)
		// An empty result denies an entry, and a gap denies a late segment.
		if !isConfirmed && (len(entries) == 0 || confirmsGaps && slices.ContainsFunc(entries, (*media.Entry).HasGap)) {
			return errNotApplied
		}
		return nil
	})
	return entries, err
}

// FindEntry implements feed.Source.
func (s *server) FindEntry(ctx context.Context, name string, offset time.Duration) (entry *media.Entry, err error) {
	err = s.readChannel(ctx, name, func(channel *timeline.Channel, isConfirmed bool) error {
		entry = channel.FindEntryBeforeEnd(offset)
		switch {
		case !isConfirmed && (entry == nil || entry.HasGap() || !s.isCurrent()):
			return errNotApplied
		case entry == nil:
			return media.ErrExpired
		}
		return nil
	})
	return entry, err
}

// OpenSegment implements feed.Source. A replica that lacks a saved segment fetches it from a peer first.
func (s *server) OpenSegment(ctx context.Context, request feed.SegmentRequest) (io.ReadCloser, error) {
	s.metrics.requested.addDigest(request.Digest)
	reader, err := s.openSavedSegment(ctx, request)
	if errors.Is(err, storage.ErrDamaged) {
		reader, err = s.openSavedSegment(ctx, request)
	}
	if errors.Is(err, feed.ErrUnavailable) && s.isSegmentUnlisted(ctx, request) {
		err = media.ErrLost
	}
	if err != nil {
		return nil, err
	}
	if reader.Length != request.Length {
		// Either the file or the request is wrong. Reading the file repairs the former.
		_, err := io.Copy(io.Discard, reader)
		return nil, errors.Join(feed.ErrUnavailable, err, reader.Close())
	}
	return reader, nil
}

// isSegmentUnlisted reports whether the committed entry of request lacks its segment. After a restore, the shields can list a late segment that the backups lack.
func (s *server) isSegmentUnlisted(ctx context.Context, request feed.SegmentRequest) (isUnlisted bool) {
	err := s.readChannel(ctx, request.Channel, func(channel *timeline.Channel, isConfirmed bool) error {
		entries := channel.ListEntries(request.Sequence, 1)
		isUnlisted = len(entries) == 1 && !slices.ContainsFunc(upload.AppendSegments(nil, entries[0].Renditions, entries[0].Tracks...), func(segment upload.Segment) bool {
			return segment.Digest == request.Digest
		})
		if isUnlisted && !isConfirmed {
			return errNotApplied
		}
		return nil
	})
	return err == nil && isUnlisted
}

func (s *server) openSavedSegment(ctx context.Context, request feed.SegmentRequest) (*storage.SegmentReader, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var err error
	isSettled := func() bool {
		channel := s.replica.GetServedTimelines().Channels[request.Channel]
		switch {
		case s.replica.HasFile(request.Digest):
			err = nil
		case channel == nil && request.Sequence <= s.replica.GetServedTimelines().Retired.LastSequence:
			// The channel's name was freed. A channel that this replica does not know yet has higher numbers.
			err = media.ErrExpired
		case channel != nil && request.Sequence < channel.GetFirstSequence():
			err = media.ErrExpired
		case s.replica.IsFileAwaited(request.Digest):
			err = feed.ErrUnavailable
		case channel != nil && s.replica.IsFileLost(request.Digest) && !channel.ExpectsUpload(request.Sequence, s.replica.GetServedTimelines().Clock):
			err = media.ErrLost
		default:
			err = feed.ErrUnavailable
			return !s.replica.ExpediteFetch(request.Digest)
		}
		return true
	}
	if s.progress.WaitUntil(ctx, &s.mutex, isSettled) != nil || err != nil {
		return nil, err
	}
	return s.openSegment(request.Digest)
}
