package shield

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/transport/overload"
)

// gatedSource lets a shield that lacks CPU time finish the transfers that it has begun, and refuse the others.
type gatedSource struct {
	*relay.Relay
	gate *overload.Gate
}

// OpenSegment asks the gate after the fetch, which all requests share, and before the transfer, which is the cost of each.
func (s gatedSource) OpenSegment(ctx context.Context, request feed.SegmentRequest) (io.ReadCloser, error) {
	segment, err := s.Relay.OpenSegment(ctx, request)
	if err == nil && !s.gate.Admit(time.Now()) {
		return nil, errors.Join(feed.ErrOverloaded, segment.Close())
	}
	return segment, err
}
