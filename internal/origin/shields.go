package origin

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/system/wait"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	// shieldQueryTimeout covers a handshake and a request between continents. It counts from the last byte of any answer, because all share one link.
	shieldQueryTimeout = time.Second
	// shieldTransferTimeout replaces it while an answer is incomplete, and covers the backoff of TCP's retransmissions.
	shieldTransferTimeout = 5 * time.Second
	// maxShieldQueryDuration bounds the delay of a replica's start by slow answers.
	maxShieldQueryDuration = 5 * time.Minute
	// maxShieldReplyLength fits feed.MaxChannelCount channels with all their tracks.
	maxShieldReplyLength = 64 << 20
)

// QueryShields implements replica.Host. It also asks the steering nodes, because every shield that answers may be behind them.
func (s *server) QueryShields() {
	s.RunInBackground(func() func() {
		statuses := s.collectChannelEnds()
		return func() { s.replica.HandleShieldStatus(statuses...) }
	})
}

// collectChannelEnds returns the answers of all reachable shields and steering nodes. The roots of
// the tree do not suffice: one can forward an entry to its children, and then fail with the origin.
func (s *server) collectChannelEnds() (statuses []upload.ShieldStatus) {
	ctx, cancel := context.WithTimeout(s.lifetime, maxShieldQueryDuration)
	defer cancel()
	watchdog := &answerWatchdog{transport: s.env.HTTPClient.Transport, timer: time.AfterFunc(shieldQueryTimeout, cancel)}
	defer watchdog.timer.Stop()
	client := new(*s.env.HTTPClient)
	client.Transport = watchdog
	var queries sync.WaitGroup
	var mutex sync.Mutex
	for _, target := range s.env.GetConfig().ListNodes() {
		if target.Role != pki.RoleShield && target.Role != pki.RoleSteering {
			continue
		}
		queries.Go(func() {
			status, err := fetchShieldStatus(ctx, client, target.Address)
			// The other answers can delay this one beyond the client's own timeouts.
			for os.IsTimeout(err) && wait.Sleep(ctx, shieldQueryTimeout/10) == nil {
				status, err = fetchShieldStatus(ctx, client, target.Address)
			}
			if err != nil {
				s.env.Logger.Info("node did not say where its channels end", "peer", target.Name, "error", err)
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			statuses = append(statuses, status)
		})
	}
	queries.Wait()
	return statuses
}

func fetchShieldStatus(ctx context.Context, client *http.Client, address string) (status upload.ShieldStatus, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+upload.ChannelsPath, nil)
	if err != nil {
		return status, err
	}
	request.Close = true
	document, err := httpcall.FetchBody(client, request, maxShieldReplyLength)
	if err != nil {
		return status, err
	}
	err = json.Unmarshal(document, &status)
	return status, err
}

// answerWatchdog postpones timer whenever a response of transport makes progress.
type answerWatchdog struct {
	transport http.RoundTripper
	mutex     sync.Mutex
	timer     *time.Timer
	openCount int
}

// RoundTrip implements http.RoundTripper.
func (w *answerWatchdog) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := w.transport.RoundTrip(request)
	if err == nil {
		w.recordProgress(1)
		response.Body = watchedBody{response.Body, w}
	}
	return response, err
}

// recordProgress takes the change in the number of open responses.
func (w *answerWatchdog) recordProgress(openCountChange int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.openCount += openCountChange; w.openCount > 0 {
		w.timer.Reset(shieldTransferTimeout)
	} else {
		w.timer.Reset(shieldQueryTimeout)
	}
}

type watchedBody struct {
	io.ReadCloser
	watchdog *answerWatchdog
}

func (b watchedBody) Read(buffer []byte) (int, error) {
	defer b.watchdog.recordProgress(0)
	return b.ReadCloser.Read(buffer)
}

func (b watchedBody) Close() error {
	b.watchdog.recordProgress(-1)
	return b.ReadCloser.Close()
}
