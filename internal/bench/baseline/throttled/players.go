package throttled

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/internal/bench/hlsplayer"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	// In a mixed audience, one of hlsPeriod viewers has a stock HLS player, and the others the Go client with its default options.
	hlsPeriod = 3
	// reloadDelay is the time in which a page replaces a player that has failed.
	reloadDelay = time.Second
)

const audienceMixed, audienceNative, audienceHLS = "mixed", "native", "hls"

// Audiences lists the kinds of viewers of an edge or a steering node.
var Audiences = []string{audienceMixed, audienceNative, audienceHLS}

func (c *clients) isHLS(viewerIndex int) bool {
	return c.audience == audienceHLS || c.audience == audienceMixed && viewerIndex%hlsPeriod == 0
}

// reportFunc receives each segment and each refusal of a viewer, possibly on several goroutines.
type reportFunc func(result outcome, retryAfter time.Duration)

// playChannel runs one viewer until ctx ends. A viewer that cannot start reports nothing, and so counts as unanswered.
func (c *clients) playChannel(ctx context.Context, index int, report reportFunc) {
	audience, play := auth.AudienceUDP, c.playNative
	if c.isHLS(index) {
		audience, play = auth.AudienceHLS, c.playHLS
	}
	token, err := auth.MintToken(c.tokenKey, auth.Claims{
		Audience: audience, Subject: fmt.Sprint("viewer-", index), Channels: []string{channelName}, ExpiresAt: time.Now().Add(time.Hour),
	})
	for ; err == nil; err = wait.Sleep(ctx, reloadDelay) {
		play(ctx, c.nodes.Config.Regions[0].Steering[0].ViewerAddress, token, report)
	}
}

func (c *clients) playNative(ctx context.Context, steeringAddress, token string, report reportFunc) {
	stream, err := client.OpenStream(ctx, client.Options{
		Token: token, Channel: channelName, Regions: []client.Region{{Steering: []string{steeringAddress}}}, TLSConfig: c.tlsConfig,
	})
	if err != nil {
		return
	}
	defer stream.Close()
	for event := client.Event(nil); err == nil; event, err = stream.ReadEvent(ctx) {
		switch event := event.(type) {
		case client.Segment:
			report(outcomeServed, 0)
		case client.RetryAfter:
			report(outcomeRefused, event.Delay)
		}
	}
}

func (c *clients) playHLS(ctx context.Context, steeringAddress, token string, report reportFunc) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	transport := hlsplayer.NewTransport(ctx, c.tlsConfig, func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}, false)
	hlsplayer.Play(ctx, hlsplayer.Config{
		JoinURLs: []string{hlsformat.FormatJoinURL(steeringAddress, token, channelName)}, Transport: reportingTransport{transport, report},
		HandleEvent: func(event hlsplayer.Event) {
			if event.Kind == hlsplayer.EventSegment {
				report(outcomeServed, 0)
			}
		},
	})
}

// reportingTransport takes a Retry-After header, and a connection that the server has closed, as a refusal.
type reportingTransport struct {
	*hlsplayer.Transport
	report reportFunc
}

func (t reportingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if err == nil {
		if retryAfter, err := time.ParseDuration(response.Header.Get("Retry-After") + "s"); err == nil {
			t.report(outcomeRefused, retryAfter)
		}
	} else if request.Context().Err() == nil {
		t.report(outcomeRefused, 0)
	}
	return response, err
}

// runEdge fetches each new segment with an edge's own code, and so with its hedges and retries. It takes no referral to another edge.
func (c *clients) runEdge(ctx context.Context, index int) {
	deployment, name := c.nodes.Config, fmt.Sprint("edge-", index)
	httpClient, err := node.NewClient(deployment, pki.RoleEdge, nil)
	if err != nil {
		return
	}
	defer httpClient.CloseIdleConnections()
	cache := deployment.Edge.Cache
	cache.LiveSize = 1 // Hundreds of edges share this process's memory.
	edge := relay.New(relay.Options{
		Name: name, Upstreams: relay.ListShields(deployment, deployment.Regions[0].Name, name), Cache: cache,
		HTTPClient: httpClient, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	edge.Subscribe(func(entry *media.Entry) {
		for index := 0; index < len(entry.Renditions) && time.Since(edge.GetSavedTime(entry)) < entry.TargetDuration; index++ {
			c.goroutines.Go(func() { c.fetchSegment(ctx, edge, entry, index) })
		}
	})
	edge.Run(ctx)
}

// fetchSegment counts a segment as served if a live viewer could still play it.
func (c *clients) fetchSegment(ctx context.Context, edge *relay.Relay, entry *media.Entry, renditionIndex int) {
	switch segment, err := edge.GetSegment(ctx, entry, renditionIndex, relay.Live); {
	case ctx.Err() != nil:
	case err == nil:
		c.workCount.Add(int64(len(segment)))
		c.all[outcomeServed].Add(1)
	case errors.Is(err, feed.ErrOverloaded):
		c.all[outcomeRefused].Add(1)
	default:
		c.all[outcomeUnanswered].Add(1)
	}
}
