//go:build linux

// Package hosts checks the Go client, the gateway and the mobile API against one oracle, under random operations and faults.
package hosts

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay/relaytest"
	"github.com/bolero-sports/spillway/internal/edge"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/steering"
)

const (
	segmentDuration = 250 * time.Millisecond
	historyLength   = 400
	tokenLifetime   = 3 * time.Second
	// The timeline has a gap, an end, and a step back of the encoder's clock at multiples of these sequence numbers.
	gapPeriod, endPeriod, clockPeriod = 17, 37, 50
)

var (
	channels  = []string{"final", "studio"}
	languages = []string{"en", "es"}
	nodeNames = []string{"steering-1", "steering-2", "edge-1", "edge-2", "edge-3"}
	nodeRuns  = []node.RunFunc{steering.Run, steering.Run, edge.Run, edge.Run, edge.Run}
)

func isEnd(sequence uint64) bool { return sequence%endPeriod == 0 }

func hasMedia(sequence uint64) bool { return sequence%gapPeriod != 0 && !isEnd(sequence) }

func createSegment(channel string, sequence uint64) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%s %d\n", channel, sequence), 1000)
}

func createSubtitles(language string, sequence uint64) []byte {
	return fmt.Appendf(nil, "WEBVTT\n\nNOTE %s %d\n", language, sequence)
}

func createEntry(channel string, sequence uint64, duration time.Duration) (media.Entry, [][]byte) {
	entry := media.Entry{
		Channel: channel, Duration: duration, TargetDuration: duration, Container: media.ContainerMPEGTS, Renditions: []media.Rendition{{Bitrate: 400_000}},
	}
	segments := [][]byte{createSegment(channel, sequence)}
	for _, language := range languages {
		entry.Tracks = append(entry.Tracks, media.Track{Kind: media.TrackSubtitles, Group: "text", Name: language, Language: language, Container: media.ContainerWebVTT})
		segments = append(segments, createSubtitles(language, sequence))
	}
	return entry, segments
}

// cluster is real steering nodes and edges above an in-memory origin.
type cluster struct {
	deployment *nodetest.Deployment
	source     *feedtest.Source
	nodes      []*nodetest.Node
	steering   []string
	tokenKey   []byte
	// newestSequence is the same for all channels.
	newestSequence atomic.Uint64
}

func startCluster(t testing.TB) *cluster {
	c := &cluster{source: feedtest.NewSource(), deployment: nodetest.NewDeployment(t, nodetest.Layout{ShieldCount: 1, SteeringCount: 2, EdgeCount: 3})}
	c.deployment.UpdateConfig(func(settings *config.Config) { settings.Edge.DrainTimeout = time.Millisecond })
	for range historyLength {
		c.publishEntries()
	}
	var publisher sync.WaitGroup
	t.Cleanup(publisher.Wait)
	publisher.Go(func() { c.source.SendHeartbeats(t.Context()) })
	publisher.Go(func() {
		for ticks := time.Tick(segmentDuration); t.Context().Err() == nil; <-ticks {
			if c.publishEntries(); isEnd(c.newestSequence.Load()) {
				for range 4 {
					<-ticks
				}
			}
		}
	})
	c.deployment.Start("shield-1", relaytest.ServeSource(c.source))
	for index, name := range nodeNames {
		c.nodes = append(c.nodes, c.deployment.Start(name, nodeRuns[index]))
	}
	for _, started := range c.nodes {
		started.WaitUntilReady()
	}
	c.steering, c.tokenKey = []string{c.nodes[0].GetNode().ViewerAddress, c.nodes[1].GetNode().ViewerAddress}, c.nodes[0].GetTokenKeys()[0]
	return c
}

func (c *cluster) publishEntries() {
	sequence := c.newestSequence.Add(1)
	for _, channel := range channels {
		entry, segments := createEntry(channel, sequence, segmentDuration)
		entry.IsEnd, entry.BeginsEncoder = isEnd(sequence), isEnd(sequence-1)
		entry.ProgramTime = time.Unix(1_800_000_000, 0).Add(time.Duration(sequence%clockPeriod) * segmentDuration)
		if !hasMedia(sequence) {
			segments = nil
		}
		c.source.Append(entry, segments...)
	}
}

// restartNodes stops one node at a time, without a drain, until ctx ends.
func (c *cluster) restartNodes(ctx context.Context, random *rand.Rand) {
	for ctx.Err() == nil {
		index := random.IntN(len(c.nodes))
		c.nodes[index].Stop()
		time.Sleep(drawDuration(random, time.Second))
		c.nodes[index] = c.deployment.Start(nodeNames[index], nodeRuns[index]).WaitUntilReady()
		time.Sleep(drawDuration(random, time.Second))
	}
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

// tokenBackend issues tokens whose sessions end with them. It implements mobile.TokenProvider.
type tokenBackend struct {
	key    []byte
	isDown atomic.Bool
	// extraLifetime is added to tokenLifetime.
	extraLifetime time.Duration
}

func (b *tokenBackend) FetchToken() (string, error) {
	if b.isDown.Load() {
		return "", errors.New("the token backend is unavailable")
	}
	expiryTime := time.Now().Add(tokenLifetime + b.extraLifetime)
	return auth.MintToken(b.key, auth.Claims{Audience: auth.AudienceUDP, Channels: []string{auth.AllChannels}, ExpiresAt: expiryTime, SessionExpiresAt: expiryTime})
}
