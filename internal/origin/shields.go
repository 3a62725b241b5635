package origin

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/tree"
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

// collectChannelEnds asks the shields and steering nodes of the tree's roots, through which every entry has passed.
// It continues with further regions until tree.RootCount nodes know a timeline, because the roots may have restarted too.
func (s *server) collectChannelEnds() (statuses []upload.ShieldStatus) {
	witnessCount := 0
	for regions := range slices.Chunk(tree.RankRegions(s.env.GetConfig()), tree.RootCount) {
		var batch config.Config
		for _, region := range regions {
			batch.Regions = append(batch.Regions, config.Region{Shields: region.Shields, Steering: region.Steering})
		}
		for _, status := range s.queryNodes(batch.ListNodes()) {
			if statuses = append(statuses, status); status.Position > 0 {
				witnessCount++
			}
		}
		if witnessCount >= tree.RootCount {
			break
		}
	}
	return statuses
}

// queryNodes returns the answers of the reachable targets.
func (s *server) queryNodes(targets []config.Node) (statuses []upload.ShieldStatus) {
	var queries sync.WaitGroup
	var mutex sync.Mutex
	for _, target := range targets {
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
