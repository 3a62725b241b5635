package origin

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	// shieldQueryTimeout covers a handshake and a request between continents.
	shieldQueryTimeout = time.Second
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
	var queries sync.WaitGroup
	var mutex sync.Mutex
	for _, target := range s.env.GetConfig().ListNodes() {
		if target.Role != pki.RoleShield && target.Role != pki.RoleSteering {
			continue
		}
		queries.Go(func() {
			status, err := s.fetchShieldStatus(target.Address)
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

func (s *server) fetchShieldStatus(address string) (status upload.ShieldStatus, err error) {
	ctx, cancel := context.WithTimeout(s.lifetime, shieldQueryTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+upload.ChannelsPath, nil)
	if err != nil {
		return status, err
	}
	request.Close = true
	document, err := httpcall.FetchBody(s.env.HTTPClient, request, maxShieldReplyLength)
	if err != nil {
		return status, err
	}
	err = json.Unmarshal(document, &status)
	return status, err
}
