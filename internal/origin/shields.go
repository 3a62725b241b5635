package origin

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/upload"
	"github.com/bolero-sports/spillway/internal/transport/httpcall"
)

const (
	// shieldQueryTimeout covers a handshake and a request between continents. Most of it overlaps the first election.
	shieldQueryTimeout = time.Second
	// maxShieldReplyLength fits feed.MaxChannelCount channels.
	maxShieldReplyLength = 1 << 20
)

// queryShields starts asking every shield where the channels end. The answers keep a publisher with a new spool from
// using a sequence number that the log has lost. getKnown waits for them.
func queryShields(ctx context.Context, env *node.Environment) (getKnown func(channel string) upload.ChannelStatus) {
	var queries sync.WaitGroup
	var mutex sync.Mutex
	known := make(map[string]upload.ChannelStatus)
	for _, shield := range env.GetConfig().ListNodes() {
		if shield.Role != pki.RoleShield {
			continue
		}
		queries.Go(func() {
			statuses, err := fetchChannelStatuses(ctx, env.HTTPClient, shield.Address)
			if err != nil {
				env.Logger.Debug("shield did not list its channels", "shield", shield.Name, "error", err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for channel, status := range statuses {
				known[channel] = known[channel].SelectLater(status)
			}
		})
	}
	return func(channel string) upload.ChannelStatus {
		queries.Wait()
		return known[channel]
	}
}

// FetchShieldStatuses implements replica.Host.
func (s *server) FetchShieldStatuses() func(channel string) upload.ChannelStatus {
	getKnown := queryShields(s.lifetime, s.env)
	getKnown("") // The first call waits for the answers.
	return getKnown
}

func fetchChannelStatuses(ctx context.Context, client *http.Client, address string) (statuses map[string]upload.ChannelStatus, err error) {
	ctx, cancel := context.WithTimeout(ctx, shieldQueryTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+upload.ChannelsPath, nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	document, err := httpcall.FetchBody(client, request, maxShieldReplyLength)
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(document, &statuses)
	return statuses, err
}

// getKnownStatus returns the latest end of channel that a shield had when the replica started, or last gave up a peer.
func (s *server) getKnownStatus(channel string) upload.ChannelStatus {
	return (*s.shieldQuery.Load())(channel)
}
