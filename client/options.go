package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/bolero-sports/spillway/internal/media/bundle"
	"github.com/bolero-sports/spillway/internal/viewer"
)

// Transport is the way that datagrams travel between a Stream and the servers.
type Transport string

const (
	// TransportAuto starts with UDP and changes to HTTPS if UDP delivers no media.
	TransportAuto Transport = ""
	// TransportUDP has the fastest join and tolerates loss best.
	TransportUDP Transport = "udp"
	// TransportHTTPS carries the same protocol inside TLS, on the same port numbers.
	TransportHTTPS Transport = "https"
)

// Region is the steering nodes of one region.
type Region struct {
	// Name is optional. It is compared with Options.RegionHint.
	Name string
	// Steering lists host:port addresses. Every IP address of a host name counts as a node.
	// Names are resolved again when no server answers, and after NotifyNetworkChange.
	Steering []string
}

// Options describes what to play. Token, Channel and Regions are required.
type Options struct {
	// Token is the playback token from the broadcaster's backend.
	Token   string
	Channel string
	// Regions lists where to ask for an edge. A second region keeps the stream
	// playing when the first is lost.
	Regions []Region
	// RegionHint names the viewer's home region. Without it, the region that answers
	// first is used, and its steering places the viewer by address prefix if it can.
	RegionHint string
	// NetworkHint names the viewer's access network, such as a mobile operator.
	// Without it, steering evaluates network quality by address prefix.
	NetworkHint string
	// ReplayOffset is how far behind the live point playback starts; 0 plays live.
	ReplayOffset time.Duration
	// StartTime starts a replay at that time on the channel's wall clock instead. Playback waits for a time that has not come yet,
	// and reports StreamLate with ErrSourceLate every 4.5 s meanwhile.
	StartTime time.Time
	// StartSequence starts a replay at the segment with that sequence number instead.
	StartSequence uint64
	// ReplayStartDelay is for a recording. It postpones the start of a replay, which then begins with the highest
	// rendition that arrives in that time, instead of the lowest.
	ReplayStartDelay time.Duration
	// Download delivers a replay as fast as it is read, within the link and the edge's spare capacity. PlayAt then has no meaning.
	Download bool
	// Audio and Subtitles select a track by language or name. Without a match, the stream has the default audio and no subtitles.
	Audio, Subtitles string
	// SeparateAudio is for a player that takes a channel's separate audio from Track.Data, all of
	// which is then in the first Part. Otherwise clear audio is multiplexed into each Part and Segment.
	SeparateAudio bool
	// Parts adds Part events, with which playback starts after one round trip and a quarter of a segment.
	Parts bool
	// AdjustSpeed says that the application plays each Part and Segment at its Speed. Playback that
	// starts from a Part then gains up to a segment of buffer during its first 45 s.
	AdjustSpeed bool
	// RefreshToken, if not nil, returns a new playback token. It is called in the background before the token
	// expires, and again after an error. Without it, the first change of edge after the expiry ends the stream.
	RefreshToken func(ctx context.Context) (string, error)
	// MaxBitrate limits the rendition, in bit/s; 0 means no limit.
	MaxBitrate int64
	// Codecs lists what the player decodes besides H.264 and AAC, in order of preference and by RFC 6381 name, such as "hvc1" or "ec-3".
	// The stream has other codecs only if the channel lacks all of these.
	Codecs []string
	// KeepCodecs is for a player or a recording that cannot change its decoders. It excludes the renditions with other codecs than the lowest that it decodes.
	KeepCodecs bool
	Transport  Transport
	// LocalAddress is the source address of the UDP socket, on a host with several; the zero value lets the system choose.
	LocalAddress netip.Addr
	// TLSConfig verifies the servers of TransportHTTPS; nil uses the system's authorities.
	TLSConfig *tls.Config
	// LoadTLSConfig, if not nil, is called for each tunnel, so that a stream outlasts a change of the authorities. After an error, TLSConfig applies.
	LoadTLSConfig func() (*tls.Config, error)
	// Logger receives warnings about sockets and tunnels; nil discards them.
	Logger *slog.Logger

	// lookUpHost replaces the system's resolver in tests.
	lookUpHost hostResolver
}

// resolveConfig returns the viewer's configuration, and its steering nodes.
func (o *Options) resolveConfig(ctx context.Context) (viewer.Config, *peerTable, error) {
	config := viewer.Config{
		Selection: viewer.Selection{Channel: o.Channel, ReplayOffset: o.ReplayOffset, StartTime: o.StartTime, Tracks: formatSelection(o.Audio, o.Subtitles, o.Codecs, o.SeparateAudio)},
		Token:     o.Token, RefreshesToken: o.RefreshToken != nil, RegionHint: o.RegionHint, NetworkHint: o.NetworkHint,
		MaxBitrate: o.MaxBitrate, KeepsCodecs: o.KeepCodecs, ChooseRegionByRTT: true, PlaysParts: o.Parts, AdjustsSpeed: o.AdjustSpeed, ReadsMarks: socketReadsMarks,
	}
	config.StartSequence, config.RequiresStart, config.ReplayStartDelay, config.IsDownload = o.StartSequence, true, o.ReplayStartDelay, o.Download
	if !slices.Contains([]Transport{TransportAuto, TransportUDP, TransportHTTPS}, o.Transport) {
		return config, nil, fmt.Errorf("transport must be empty, %q or %q, got %q", TransportUDP, TransportHTTPS, o.Transport)
	}
	if err := bundle.ValidateCodecs(o.Codecs); err != nil {
		return config, nil, err
	}
	peers := &peerTable{regions: newSteeringRegions(o)}
	results, err := lookUpRegions(ctx, peers.regions)
	for index, region := range peers.regions {
		if len(results[index]) == 0 {
			continue
		}
		nodes := peers.addSteeringNodes(results[index])
		if o.RegionHint != "" && strings.EqualFold(region.Name, o.RegionHint) {
			config.RegionNames, peers.listedRegions = slices.Insert(config.RegionNames, 0, region.Name), slices.Insert(peers.listedRegions, 0, region)
			config.Steering, config.ChooseRegionByRTT, config.RegionHint = slices.Insert(config.Steering, 0, nodes), false, region.Name
		} else {
			config.Steering, config.RegionNames, peers.listedRegions = append(config.Steering, nodes), append(config.RegionNames, region.Name), append(peers.listedRegions, region)
		}
	}
	if len(config.Steering) == 0 {
		return config, nil, errors.Join(errors.New("regions contain no usable steering address"), err)
	}
	return config, peers, nil
}
