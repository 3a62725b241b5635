package origin

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/bolero-sports/spillway/internal/distribution/background"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/origin/replica"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	// messagesPath, followed by the caller's replica ID, streams the messages for the caller.
	// The receiver opens the stream, because it is the side that notices silence.
	messagesPath = "/origin/v1/messages/"
	// outboxLength bounds the messages that wait for a peer. Raft repeats a dropped one.
	outboxLength = 2048
	// streamTimeout is the silence after which a stream is reopened. A peer sends at least every 100 ms.
	// It ends TCP's exponential backoff soon after a partition heals.
	streamTimeout     = 2 * time.Second
	reconnectInterval = 50 * time.Millisecond
)

var errIncompatiblePeer = errors.New("the peer runs a release before 0.6.0; stop all replicas and upgrade them")

// peerLink holds the connections to another replica. The server's mutex guards its fields.
type peerLink struct {
	name  string
	clock clockOffset
	// outbox is nil while the peer has no stream open.
	outbox chan *replica.Message
	// fetchContext is the context of all running fetches from the peer.
	fetchContext  context.Context
	cancelFetches context.CancelFunc
	roundTrip     background.RoundTripEstimate
}

func newPeerLinks(ctx context.Context, env *node.Environment, ownID uint64) map[uint64]*peerLink {
	peers := make(map[uint64]*peerLink)
	for index, origin := range env.GetConfig().Origins {
		if id := getReplicaID(index); id != ownID {
			peer := &peerLink{name: origin.Name}
			peer.fetchContext, peer.cancelFetches = context.WithCancel(ctx)
			peers[id] = peer
		}
	}
	return peers
}

// getPeerAddress follows reloads, so that a replica can move to another machine.
func (s *server) getPeerAddress(peerID uint64) string {
	return s.env.GetConfig().Origins[peerID-1].Address
}

// SendMessage implements replica.Host.
func (s *server) SendMessage(message *replica.Message) {
	select {
	case s.peers[message.To].outbox <- message:
	default:
	}
}

func (s *server) serveMessages(writer http.ResponseWriter, request *http.Request) {
	receiverID, _ := strconv.ParseUint(request.PathValue("receiver"), 10, 64)
	peer := s.peers[receiverID]
	if peer == nil {
		http.Error(writer, fmt.Sprintf("receiver %q is not a peer of this replica; the order of origins must be the same on all replicas",
			request.PathValue("receiver")), http.StatusBadRequest)
		return
	}
	outbox := make(chan *replica.Message, outboxLength)
	s.updateReplica(func() {
		if peer.outbox != nil {
			close(peer.outbox)
		}
		peer.outbox = outbox
	})
	defer s.updateReplica(func() {
		if peer.outbox == outbox {
			peer.outbox = nil
		}
	})
	encoder, controller := gob.NewEncoder(writer), http.NewResponseController(writer)
	for {
		select {
		case message, isOpen := <-outbox:
			if !isOpen || encodeMessage(encoder, message, s.getLocalTime()) != nil || len(outbox) == 0 && controller.Flush() != nil {
				return
			}
		case <-request.Context().Done():
			return
		}
	}
}

// receiveMessages keeps a stream from a peer open until ctx is cancelled.
func (s *server) receiveMessages(ctx context.Context, peerID, ownID uint64) {
	isFailureLogged := false
	for stopErr := ctx.Err(); stopErr == nil; stopErr = wait.Sleep(ctx, reconnectInterval) {
		url := fmt.Sprintf("https://%s%s%d", s.getPeerAddress(peerID), messagesPath, ownID)
		err := s.readMessageStream(ctx, url, func(message *replica.Message, encoded wireMessage) {
			isFailureLogged = false
			s.feedReplica(func() {
				s.peers[peerID].clock.recordMessage(encoded.SentUnixNanos, s.getLocalTime())
				s.replica.HandleMessage(message)
			})
		})
		if !isFailureLogged && ctx.Err() == nil {
			s.env.Logger.Warn("no messages from a peer; reconnecting", "peer", s.peers[peerID].name, "error", err)
			isFailureLogged = true
		}
	}
}

func (s *server) readMessageStream(ctx context.Context, url string, handleMessage func(*replica.Message, wireMessage)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(streamTimeout, cancel)
	defer watchdog.Stop()
	body, err := httpcall.OpenURL(ctx, s.env.HTTPClient, url)
	if err != nil {
		return err
	}
	defer body.Close()
	decoder := gob.NewDecoder(watchedReader{body, watchdog})
	for {
		message, encoded, err := decodeMessage(decoder)
		if err != nil {
			return err
		}
		if !message.Report.IsCompatible() {
			return errIncompatiblePeer
		}
		handleMessage(message, encoded)
	}
}

// watchedReader restarts its watchdog on every read, so that a large message may take longer than streamTimeout.
type watchedReader struct {
	io.Reader
	watchdog *time.Timer
}

func (r watchedReader) Read(buffer []byte) (int, error) {
	r.watchdog.Reset(streamTimeout)
	return r.Reader.Read(buffer)
}
