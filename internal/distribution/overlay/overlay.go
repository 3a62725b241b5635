// Package overlay sends session counts to the steering node that acts for a position of the sessioncount.Topology.
package overlay

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/protocol/sessioncount"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	// candidateCount consecutive nodes can act for a position. Every caller uses the first that answers.
	candidateCount = 4
	// requestTimeout covers a handshake and a large request between continents.
	requestTimeout = 2 * time.Second
	// probeInterval separates the probes of a node that has failed.
	probeInterval = time.Second
	// maxClockAge keeps the drift of two clocks far below sessioncount.MinOverlap.
	maxClockAge = time.Minute
	// typicalRecordLength sizes a request's buffer.
	typicalRecordLength = 64
)

var errNoCandidate = errors.New("no steering node of the position answers")

// Member is a steering node.
type Member struct{ Name, Address string }

// Membership has the Member of each position.
type Membership struct {
	sessioncount.Topology
	Members []Member
}

// NewMembership orders the steering nodes by hash, so that the candidates of a position are usually in different regions.
func NewMembership(deployment *config.Config) *Membership {
	var members []Member
	for _, region := range deployment.Regions {
		for _, steering := range region.Steering {
			members = append(members, Member{steering.Name, steering.Address})
		}
	}
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(xxhash.Sum64String(a.Name), xxhash.Sum64String(b.Name)) })
	return &Membership{sessioncount.NewTopology(len(members)), members}
}

// Client is safe for concurrent use, once its exported fields are set.
type Client struct {
	HTTPClient *http.Client
	// Epoch is when the clock of the caller's records reads 0.
	Epoch time.Time
	// HandleLocally receives the messages for the Member called LocalName.
	LocalName     string
	HandleLocally func(*sessioncount.Message)
	Membership    atomic.Pointer[Membership]

	sentBytes atomic.Uint64
	probes    sync.WaitGroup
	mutex     sync.Mutex
	// peers is keyed by address, and has only candidates of the current Membership's positions.
	peers map[string]peer
}

type peer struct {
	// The peer's clock is ahead of the caller's by minOffset to maxOffset. clockID is 0 while that is unknown.
	clockID              uint64
	minOffset, maxOffset time.Duration
	answerTime           time.Time
	// probeTime is when a failed peer is next probed, and zero for any other.
	probeTime time.Time
}

// FollowNode applies each configuration of env, and registers the Client's metric.
func (c *Client) FollowNode(env *node.Environment) {
	c.SetMembership(env.GetConfig())
	env.OnReload(c.SetMembership)
	env.Metrics.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "spillway_session_report_bytes_total", Help: "Bytes of the requests in which this node sends session counts."},
		func() float64 { return float64(c.sentBytes.Load()) }))
}

// SetMembership applies a configuration.
func (c *Client) SetMembership(deployment *config.Config) {
	c.Membership.Store(NewMembership(deployment))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.peers = map[string]peer{}
}

// WaitForProbes follows the last SendMessage, whose context must be cancelled.
func (c *Client) WaitForProbes() { c.probes.Wait() }

// SendMessage delivers message, whose clock fields it sets, to its Position in membership. It returns the answer's records.
func (c *Client) SendMessage(ctx context.Context, membership *Membership, message sessioncount.Message) ([]sessioncount.Record, error) {
	message.PositionCount = membership.PositionCount
	for offset := range min(candidateCount, len(membership.Members)) {
		member := membership.Members[(message.Position+offset)%len(membership.Members)]
		if member.Name == c.LocalName {
			c.HandleLocally(&message)
			return nil, nil
		}
		if c.probeIfFailed(ctx, member.Address) {
			continue
		}
		answer, wasIgnored, err := c.exchangeMessage(ctx, member.Address, message)
		if err == nil && wasIgnored {
			answer, _, err = c.exchangeMessage(ctx, member.Address, message)
		}
		if err == nil {
			return answer.Records, nil
		}
	}
	return nil, errNoCandidate
}

// probeIfFailed reports whether the last request to address has failed. It then probes in the background, so that no message waits for a hung node twice.
func (c *Client) probeIfFailed(ctx context.Context, address string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	probeTime := c.peers[address].probeTime
	if !probeTime.IsZero() && !time.Now().Before(probeTime) {
		c.peers[address] = peer{probeTime: time.Now().Add(requestTimeout + probeInterval)}
		c.probes.Go(func() { _, _, _ = c.exchangeMessage(ctx, address, sessioncount.Message{}) }) // It stores its result.
	}
	return !probeTime.IsZero()
}

// exchangeMessage makes one request, and stores what it shows of the peer. wasIgnored is set if the peer's clock was not known.
func (c *Client) exchangeMessage(ctx context.Context, address string, message sessioncount.Message) (answer sessioncount.Message, wasIgnored bool, err error) {
	c.mutex.Lock()
	known := c.peers[address]
	c.mutex.Unlock()
	sendTime, timeout := time.Since(c.Epoch), requestTimeout
	message.ClockID, message.EarliestTime, message.LatestTime = known.clockID, sendTime+known.minOffset, sendTime+known.maxOffset
	if time.Since(known.answerTime) > maxClockAge {
		message = sessioncount.Message{}
	} else if message.Edge != 0 {
		timeout += sessioncount.ReportInterval
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	body := message.Append(make([]byte, 0, (1+len(message.Records))*typicalRecordLength), sendTime)
	c.sentBytes.Add(uint64(len(body)))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+sessioncount.Path, bytes.NewReader(body))
	if err == nil {
		body, err = httpcall.FetchBody(c.HTTPClient, request, sessioncount.MaxMessageLength)
	}
	if err == nil {
		err = answer.Parse(body)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		c.peers[address] = peer{probeTime: time.Now().Add(probeInterval)}
		return answer, false, err
	}
	// A message arrives after it was sent, in both directions.
	c.peers[address] = peer{clockID: answer.ClockID, minOffset: answer.LatestTime - time.Since(c.Epoch), maxOffset: answer.EarliestTime - sendTime, answerTime: time.Now()}
	return answer, answer.ClockID != message.ClockID, nil
}
