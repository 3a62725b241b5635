package origin

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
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
	maxShieldReplyLength = 8 << 20
)

// QueryShields implements replica.Host. The steering nodes stand in for shields that are down or have restarted too.
func (s *server) QueryShields() {
	s.RunInBackground(func() func() {
		statuses := s.collectChannelEnds(pki.RoleShield)
		if !slices.ContainsFunc(statuses, func(status upload.ShieldStatus) bool { return status.IsConfirmed }) {
			statuses = s.collectChannelEnds(pki.RoleSteering)
		}
		return func() { s.replica.HandleShieldStatus(statuses...) }
	})
}

// collectChannelEnds returns the answers of the reachable nodes of role.
func (s *server) collectChannelEnds(role pki.Role) (statuses []upload.ShieldStatus) {
	var queries sync.WaitGroup
	var mutex sync.Mutex
	for _, target := range s.env.GetConfig().ListNodes() {
		if target.Role != role {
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
