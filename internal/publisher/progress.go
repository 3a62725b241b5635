package publisher

import (
	"context"
	"fmt"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"time"
)

// A narrow uplink delays the probes, and holds an upload in its buffers long after the last write. Only
// the replica knows that bytes still arrive, and says so by upload.ProgressHeader. See journal/bug-backlog-on-narrow-uplink.md.

// responseTimeout ends a request whose replica has sent nothing since the last write.
const responseTimeout = 15 * time.Second

var errNoResponse = fmt.Errorf("the replica has not responded for %v", responseTimeout)

// watchProgress returns the context for one request to address, which applies responseTimeout.
func (c *originClient) watchProgress(ctx context.Context, address string) (_ context.Context, endRequest func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timeout := time.AfterFunc(responseTimeout, func() { cancel(errNoResponse) })
	timeout.Stop()
	trace := &httptrace.ClientTrace{
		WroteRequest: func(httptrace.WroteRequestInfo) { timeout.Reset(responseTimeout) },
		Got1xxResponse: func(int, textproto.MIMEHeader) error {
			if c.progressTimes[slices.Index(c.addresses, address)].Store(new(time.Now())); timeout.Stop() {
				timeout.Reset(responseTimeout)
			}
			return nil
		},
	}
	return httptrace.WithClientTrace(ctx, trace), func() {
		timeout.Stop()
		cancel(nil)
	}
}

// isReceiving reports whether the replica has recently reported progress, so that its probe may only be queued behind an upload.
func (c *originClient) isReceiving(replicaIndex int) bool {
	progressTime := c.progressTimes[replicaIndex].Load()
	return progressTime != nil && time.Since(*progressTime) < responseTimeout
}
