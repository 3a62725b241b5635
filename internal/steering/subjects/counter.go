package subjects

import (
	"bufio"
	"context"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/overlay"
	"github.com/bolero-sports/spillway/internal/protocol/sessioncount"
	"github.com/bolero-sports/spillway/internal/protocol/wire"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// batchInterval separates the requests to one position, and the searches for an excess.
	// A record and its verdict wait for it at most 7 times among 4,096 nodes.
	batchInterval = 400 * time.Millisecond
	// earlySendCount records in a queue are sent without waiting for batchInterval, so that a burst of reports needs no large buffer.
	earlySendCount = 4096
	// maxVerdictCount bounds the verdicts that wait for one edge. A verdict that is dropped is repeated after the session's next report.
	maxVerdictCount = 4096
	// maxMailboxCount is far above a node's share of the edges.
	maxMailboxCount = 4096
	// requestBufferSize bounds the memory of a request, and keeps its records in the CPU's cache between decoding and routing.
	requestBufferSize = 16 << 10
)

// requestBuffers holds *requestBuffer.
var requestBuffers = sync.Pool{New: func() any { return &requestBuffer{body: bufio.NewReaderSize(nil, requestBufferSize)} }}

type requestBuffer struct {
	body    *bufio.Reader
	message sessioncount.Message
}

// Counter serves sessioncount.Path. It is safe for concurrent use.
type Counter struct {
	// Client needs SetMembership before the Counter is used.
	Client  overlay.Client
	clockID uint64
	// longQueue holds a value once a queue has earlySendCount records.
	longQueue chan struct{}

	// mutex guards the fields below.
	mutex sync.Mutex
	table table
	top   []Count
	// queues is keyed by the next position.
	queues    map[int]*queue
	mailboxes map[wire.EdgeID]*mailbox
}

type queue struct {
	records []sessioncount.Record
	// spare is the storage of the last request's records.
	spare     []sessioncount.Record
	isSending bool
	// expiryTime is postponed by each record, so that the storage outlasts the interval between two reports.
	expiryTime time.Duration
}

type mailbox struct {
	verdicts []sessioncount.Record
	changed  wait.Signal
	// expiryTime is postponed by each request of the edge.
	expiryTime time.Duration
}

// NewCounter returns the Counter of the steering node called name. Run must be called.
func NewCounter(name string, httpClient *http.Client) *Counter {
	c := &Counter{
		clockID: rand.Uint64() | 1, longQueue: make(chan struct{}, 1), table: table{subjects: map[uint64]*subject{}},
		queues: map[int]*queue{}, mailboxes: map[wire.EdgeID]*mailbox{},
	}
	c.Client = overlay.Client{HTTPClient: httpClient, Epoch: time.Now(), LocalName: name, HandleLocally: c.handleMessage}
	return c
}

// ListTop returns the subjects with the most sessions among this node's share. The caller must not modify the result.
func (c *Counter) ListTop() []Count {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.top
}

func (c *Counter) getTime() time.Duration { return time.Since(c.Client.Epoch) }

// Run finds the excess and sends the queued records, until ctx is cancelled.
func (c *Counter) Run(ctx context.Context) {
	defer c.Client.WaitForProbes()
	var requests sync.WaitGroup
	defer requests.Wait()
	ticker := time.NewTicker(batchInterval)
	defer ticker.Stop()
	for sweepTime := c.getTime(); ; {
		select {
		case <-ctx.Done():
			return
		case <-c.longQueue:
			c.sendQueues(ctx, &requests, earlySendCount)
			continue
		case <-ticker.C:
		}
		now, membership := c.getTime(), c.Client.Membership.Load()
		c.mutex.Lock()
		if verdicts := c.table.findExcess(); len(verdicts) > 0 {
			position := slices.IndexFunc(membership.Members, func(member overlay.Member) bool { return member.Name == c.Client.LocalName })
			c.routeRecords(now, membership.Topology, position, verdicts)
		}
		if now >= sweepTime {
			sweepTime, c.top = now+sessioncount.ReportInterval, c.table.removeExpired(now)
			maps.DeleteFunc(c.mailboxes, func(_ wire.EdgeID, box *mailbox) bool { return now > box.expiryTime })
			maps.DeleteFunc(c.queues, func(_ int, q *queue) bool { return !q.isSending && now > q.expiryTime })
		}
		c.mutex.Unlock()
		c.sendQueues(ctx, &requests, 1)
	}
}

// sendQueues starts a request for each queue that has none, and at least minCount records.
func (c *Counter) sendQueues(ctx context.Context, requests *sync.WaitGroup, minCount int) {
	membership := c.Client.Membership.Load()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for position, q := range c.queues {
		if records := q.records; !q.isSending && len(records) >= minCount {
			q.records, q.isSending = q.spare, true
			requests.Go(func() {
				// The next reports replace records that no node takes.
				_, _ = c.Client.SendMessage(ctx, membership, sessioncount.Message{Position: position, Records: records})
				clear(records)
				c.mutex.Lock()
				defer c.mutex.Unlock()
				q.spare, q.isSending = records[:0], false
			})
		}
	}
}

// ServeHTTP implements http.Handler.
func (c *Counter) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	answer := sessioncount.Message{ClockID: c.clockID, EarliestTime: c.getTime()}
	edge, err := c.handleRequest(writer, request)
	if err != nil {
		http.Error(writer, "session counts: "+err.Error(), http.StatusBadRequest)
		return
	}
	if edge != 0 {
		answer.Records = c.waitForVerdicts(request.Context(), edge)
	}
	answer.LatestTime = c.getTime()
	writer.Header().Set("Content-Type", "application/octet-stream")
	_, _ = writer.Write(answer.Append(nil, 0)) // An error means that the caller has disconnected.
}

// handleRequest returns the edge that waits for verdicts, or 0.
func (c *Counter) handleRequest(writer http.ResponseWriter, request *http.Request) (wire.EdgeID, error) {
	buffer := requestBuffers.Get().(*requestBuffer)
	defer requestBuffers.Put(buffer)
	buffer.body.Reset(http.MaxBytesReader(writer, request.Body, sessioncount.MaxMessageLength))
	defer buffer.body.Reset(nil)
	err := buffer.message.ParseStream(buffer.body, func(batch *sessioncount.Message) {
		if batch.ClockID == c.clockID {
			c.handleMessage(batch)
		}
	})
	if err != nil || buffer.message.ClockID != c.clockID {
		return 0, err
	}
	return buffer.message.Edge, nil
}

func (c *Counter) handleMessage(message *sessioncount.Message) {
	// Records could circle between nodes whose configurations have different numbers of steering nodes.
	if topology := c.Client.Membership.Load().Topology; message.PositionCount == topology.PositionCount && message.Position < topology.PositionCount {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.routeRecords(c.getTime(), topology, message.Position, message.Records)
	}
}

// routeRecords acts for position. The caller holds c.mutex.
func (c *Counter) routeRecords(now time.Duration, topology sessioncount.Topology, position int, records []sessioncount.Record) {
	counted := make([]*sessioncount.Record, 0, maxBatchLength)
	for index := range records {
		record := &records[index]
		switch next := topology.FindNextPosition(position, record); {
		case next != position:
			q := c.queues[next]
			if q == nil {
				q = &queue{}
				c.queues[next] = q
			}
			if q.expiryTime = now + sessioncount.RecordLifetime; len(q.records) < sessioncount.MaxRecordCount {
				q.records = append(q.records, *record)
			}
			if len(q.records)%earlySendCount == 0 {
				select {
				case c.longQueue <- struct{}{}:
				default:
				}
			}
		case record.IsVerdict():
			if box := c.openMailbox(now, record.Edge); len(box.verdicts) < maxVerdictCount {
				box.verdicts = append(box.verdicts, *record)
				box.changed.Notify()
			}
		default:
			if counted = append(counted, record); len(counted) == maxBatchLength {
				c.table.addRecords(now, counted)
				counted = counted[:0]
			}
		}
	}
	c.table.addRecords(now, counted)
}

// openMailbox returns an unlisted mailbox if there are too many. The caller holds c.mutex.
func (c *Counter) openMailbox(now time.Duration, edge wire.EdgeID) *mailbox {
	box := c.mailboxes[edge]
	if box == nil {
		if box = (&mailbox{expiryTime: now + sessioncount.RecordLifetime}); len(c.mailboxes) < maxMailboxCount {
			c.mailboxes[edge] = box
		}
	}
	return box
}

func (c *Counter) waitForVerdicts(ctx context.Context, edge wire.EdgeID) (verdicts []sessioncount.Record) {
	ctx, cancel := context.WithTimeout(ctx, sessioncount.ReportInterval)
	defer cancel()
	c.mutex.Lock()
	box := c.openMailbox(c.getTime(), edge)
	box.expiryTime = c.getTime() + sessioncount.RecordLifetime
	c.mutex.Unlock()
	_ = box.changed.WaitUntil(ctx, &c.mutex, func() bool { // Most requests end without a verdict.
		verdicts, box.verdicts = box.verdicts, nil
		return len(verdicts) > 0
	})
	return verdicts
}
