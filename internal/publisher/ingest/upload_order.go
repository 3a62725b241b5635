package ingest

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// maxReadStall is the silence of a body after which later uploads no longer wait for it.
// ffmpeg opens the upload of a subtitle file or an initialization section one segment before it has the bytes.
const maxReadStall = 20 * time.Millisecond

// uploadOrder processes a burst of uploads in the order in which their connections were accepted. ffmpeg opens one for each
// file and waits for no response, so after a pause of this process their handlers would otherwise complete in any order.
// Only the goroutine that accepts connections uses it.
type uploadOrder struct {
	// requests begins with the oldest that a new upload can have to wait for.
	requests []*requestProgress
}

// requestProgress is the state of a connection's first request.
type requestProgress struct {
	host       string
	acceptTime time.Time
	// scope is the channel. It is stored before scoped occurs.
	scope atomic.Value
	// read occurs when the body is complete, and released when it is processed or has stalled.
	scoped, read, released event
}

// uploadTicket is a request with those that were accepted before it.
type uploadTicket struct {
	*requestProgress
	earlier []*requestProgress
}

// event occurs at most once.
type event struct {
	done   chan struct{}
	signal func()
}

func newEvent() event {
	done := make(chan struct{})
	return event{done, sync.OnceFunc(func() { close(done) })}
}

// waitUntil reports whether the event occurs before deadline.
func (e event) waitUntil(deadline time.Time) bool {
	if !e.hasOccurred() {
		select {
		case <-e.done:
		case <-time.After(time.Until(deadline)):
		}
	}
	return e.hasOccurred()
}

func (e event) hasOccurred() bool {
	select {
	case <-e.done:
		return true
	default:
		return false
	}
}

type ticketKey struct{}

func (o *uploadOrder) attachTicket(ctx context.Context, connection net.Conn) context.Context {
	host, _, _ := net.SplitHostPort(connection.RemoteAddr().String()) // The host is empty for a listener that is not TCP.
	return context.WithValue(ctx, ticketKey{}, o.addTicket(host))
}

func getTicket(request *http.Request) uploadTicket {
	ticket, _ := request.Context().Value(ticketKey{}).(uploadTicket) // Every connection has one.
	return ticket
}

func (o *uploadOrder) addTicket(host string) uploadTicket {
	// Tickets share the array, so only its first elements can be removed.
	for len(o.requests) > 0 && (len(o.requests) >= maxConnectionCount || o.requests[0].released.hasOccurred() ||
		!o.requests[0].read.hasOccurred() && time.Since(o.requests[0].acceptTime) > reorderWindow) {
		o.requests = o.requests[1:]
	}
	ticket := uploadTicket{&requestProgress{host: host, acceptTime: time.Now(), scoped: newEvent(), read: newEvent(), released: newEvent()}, o.requests}
	o.requests = append(o.requests, ticket.requestProgress)
	return ticket
}

func (r *requestProgress) setScope(scope string) {
	r.scope.Store(scope)
	r.scoped.signal()
}

func (r *requestProgress) release() {
	r.released.signal()
	r.read.signal()
	r.scoped.signal()
}

// waitForTurn returns when the earlier uploads of the same host and scope are processed, or have taken too long to arrive.
func (t uploadTicket) waitForTurn() {
	t.read.signal()
	startTime := time.Now()
	for _, earlier := range t.earlier {
		switch {
		case earlier.host != t.host:
		case !earlier.scoped.waitUntil(startTime.Add(maxUploadSkew)):
			earlier.release()
		case earlier.scope.Load() != t.scope.Load():
		case !earlier.read.waitUntil(startTime.Add(reorderWindow)):
			earlier.release()
		default:
			<-earlier.released.done
		}
	}
}

// ticketReader releases a ticket whose body stalls.
type ticketReader struct {
	reader io.Reader
	ticket uploadTicket
}

func (r *ticketReader) Read(buffer []byte) (int, error) {
	defer time.AfterFunc(maxReadStall, r.ticket.release).Stop()
	return r.reader.Read(buffer)
}
