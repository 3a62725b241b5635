// Package mobile is the API for Android and iOS applications. `gomobile bind` exports all of it.
//
// A Player receives one channel over UDP, and gives ExoPlayer or AVPlayer a loopback HLS address.
package mobile

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/bolero-sports/spillway/client"
	"github.com/bolero-sports/spillway/client/gateway"
)

// maxQueuedEventCount bounds the events that wait for a slow Listener. Newer ones are dropped.
const maxQueuedEventCount = 1024

// Config describes what to play.
type Config struct {
	Channel string
	// RegionHint and NetworkHint optionally name the viewer's home region and access network.
	RegionHint  string
	NetworkHint string
	// MaxBitrate limits the rendition, in bit/s; 0 means no limit.
	MaxBitrate int64
	// Codecs lists what the device decodes besides H.264 and AAC, in order of preference, such as "hvc1,ec-3".
	Codecs string
	// TrustedAuthorities optionally holds PEM certificates that replace the system's, for the fallback to HTTPS.
	TrustedAuthorities string

	regions []client.Region
}

// NewConfig returns a configuration without regions.
func NewConfig(channel string) *Config { return &Config{Channel: channel} }

// AddRegion adds the steering nodes of one region, as HOST:PORT addresses separated by commas.
func (c *Config) AddRegion(name, steeringAddresses string) {
	c.regions = append(c.regions, client.Region{Name: name, Steering: strings.Split(steeringAddresses, ",")})
}

// TokenProvider gets playback tokens from the application's backend.
type TokenProvider interface {
	// FetchToken is called on a background thread, for the first join and before each token expires. It may block.
	FetchToken() (string, error)
}

// Listener receives a Player's events.
type Listener interface {
	// OnEvent is called in order, on a background thread. It may call the Player.
	OnEvent(event *Event)
}

// Player is the playback of one channel. Its methods are safe for concurrent use.
type Player struct {
	gateway    *gateway.Gateway
	events     chan *Event
	stopPlayer func()
	// tracks holds the Detail of the last KindTracks.
	tracks atomic.Value
}

// Start returns at once, so the main thread may call it. The channel is joined when a video
// player requests GetURL. listener may be null. The application must call Stop.
func Start(config *Config, tokens TokenProvider, listener Listener) (*Player, error) {
	if config == nil || tokens == nil || len(config.regions) == 0 {
		return nil, errors.New("start needs a token provider, and a configuration with at least one region")
	}
	options := client.Options{
		Channel: config.Channel, Regions: config.regions, RegionHint: config.RegionHint, NetworkHint: config.NetworkHint, MaxBitrate: config.MaxBitrate,
		Codecs:       strings.Fields(strings.ReplaceAll(config.Codecs, ",", " ")),
		RefreshToken: func(ctx context.Context) (string, error) { return fetchToken(ctx, tokens) },
	}
	if config.TrustedAuthorities != "" {
		options.TLSConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !options.TLSConfig.RootCAs.AppendCertsFromPEM([]byte(config.TrustedAuthorities)) {
			return nil, fmt.Errorf("trustedAuthorities has no PEM certificate in its %d bytes", len(config.TrustedAuthorities))
		}
	}
	p := &Player{events: make(chan *Event, maxQueuedEventCount)}
	var err error
	if p.gateway, err = gateway.Start(gateway.Options{
		Stream:      options,
		HandleEvent: p.handleEvent,
		HandleError: func(err error) { p.enqueueEvent(convertError(err)) },
	}); err != nil {
		return nil, err
	}
	p.stopPlayer = sync.OnceFunc(func() {
		p.gateway.Close()
		close(p.events)
	})
	go func() {
		for event := range p.events {
			if listener != nil {
				listener.OnEvent(event)
			}
		}
	}()
	return p, nil
}

// fetchToken abandons the call when ctx ends, so that Stop does not wait for the application's backend.
func fetchToken(ctx context.Context, tokens TokenProvider) (string, error) {
	var token string
	result := make(chan error, 1)
	go func() {
		var err error
		token, err = tokens.FetchToken()
		result <- err
	}()
	select {
	case err := <-result:
		return token, err
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

func (p *Player) handleEvent(event client.Event) {
	if segment, isSegment := event.(client.Segment); isSegment {
		if tracks := describeTracks(segment.Tracks); p.tracks.Swap(tracks) != tracks {
			p.enqueueEvent(&Event{Kind: KindTracks, Detail: tracks})
		}
	}
	p.enqueueEvent(convertEvent(event))
}

func (p *Player) enqueueEvent(event *Event) {
	if event == nil {
		return
	}
	select {
	case p.events <- event:
	default:
	}
}

// GetURL returns the HLS address that plays from replaySeconds behind the live point; 0 plays live.
// audio and subtitles are each a language or a track's name, or empty for the default.
// To seek or to change a track, give the video player another such address.
func (p *Player) GetURL(replaySeconds int64, audio, subtitles string) string {
	return p.gateway.GetURL() + "?" + url.Values{"replay": {fmt.Sprint(replaySeconds, "s")}, "audio": {audio}, "subtitles": {subtitles}}.Encode()
}

// GetSegmentURL is like GetURL for a replay from the segment with that sequence number, such as the one that plays when the fan changes a track.
func (p *Player) GetSegmentURL(sequence int64, audio, subtitles string) string {
	return p.gateway.GetURL() + "?" + url.Values{"sequence": {fmt.Sprint(sequence)}, "audio": {audio}, "subtitles": {subtitles}}.Encode()
}

// SetForeground with false leaves the edge and refuses the video player's requests. With true it serves the same address
// again, also if iOS has reclaimed the listener. After an error, which means that the port is then taken, start another Player.
func (p *Player) SetForeground(isForeground bool) error {
	if isForeground {
		return p.gateway.Resume()
	}
	p.gateway.Suspend()
	return nil
}

// NotifyNetworkChange reports a change of the default network, such as from Wi-Fi to cellular.
func (p *Player) NotifyNetworkChange() { p.gateway.NotifyNetworkChange() }

// Stop ends playback. The listener still receives the events from before the call.
func (p *Player) Stop() { p.stopPlayer() }
