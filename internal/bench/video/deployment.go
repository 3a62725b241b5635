// Package video plays a test picture from ffmpeg through a cluster of local processes.
package video

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/bench/scenario"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/steering/player"
	"github.com/bolero-sports/spillway/internal/system/process"
)

// Channel is the name of the test picture's channel.
const Channel = "picture"

const (
	startTimeout = time.Minute
	pollInterval = 50 * time.Millisecond
)

// scenarioFormat describes the nodes. A scenario must have a synthetic channel and an audience, which are not used.
const scenarioFormat = `
duration: 1s
regions: [%s]
channels: [{name: unused, renditions: [100kbps]}]
links: [{name: unused, bandwidth: 1Gbps, rtt: 1ms}]
audience: [{viewers: {0s: 1}}]
`

const edgesFormat = "{count: %d, capacity: %s, max_viewers: %d}"

// Options describes a Deployment.
type Options struct {
	Cluster   cluster.Options
	EdgeCount int
	// RemoteEdgeCount edges form a second region, if it is not 0.
	RemoteEdgeCount int
	EdgeCapacity    units.Rate
	MaxViewers      int
	// FirstEdgeFactor, if it is not 0, multiplies the limits of the first of several edges, so that it gets nearly every join.
	FirstEdgeFactor int
	Container       media.Container
	// Renditions holds each rendition's Width, Height and video Bitrate, in ascending order.
	Renditions []media.Rendition
	// HasConstantBitrate pads each rendition to its Bitrate, so that small pictures give segments of a real size.
	HasConstantBitrate bool
	// OmitsEncoder leaves the channel to the caller, who pushes to GetIngestURL.
	OmitsEncoder bool
	// EncoderNiceness is the nice value of ffmpeg. With 0, it inherits the caller's.
	EncoderNiceness int
	// LogOutput receives the messages of ffmpeg and the publisher.
	LogOutput io.Writer
}

// Deployment is a running cluster with a publisher and an encoder. Edge i of the first region is node i of the Cluster.
type Deployment struct {
	*cluster.Cluster
	// Encoder is the ffmpeg process that StartEncoder last started.
	Encoder *process.Process
	// JoinURL is for any HLS player, and PageURL for a browser.
	JoinURL, PageURL string
	// LocalNodes holds the edges, shields and steering nodes of the first region.
	LocalNodes []int

	options   Options
	publisher *process.Process
	ingestURL string
}

// Start returns once enough segments are saved for a live viewer. The caller must close the Deployment.
func Start(ctx context.Context, options Options) (*Deployment, error) {
	if _, err := exec.LookPath("ffmpeg"); err != nil && !options.OmitsEncoder {
		return nil, fmt.Errorf("the test picture needs ffmpeg: %w", err)
	}
	edges := fmt.Sprintf(edgesFormat, options.EdgeCount, options.EdgeCapacity, options.MaxViewers)
	if factor := options.FirstEdgeFactor; factor > 0 {
		edges = fmt.Sprintf(edgesFormat+", "+edgesFormat, 1, units.Rate(factor)*options.EdgeCapacity, factor*options.MaxViewers,
			options.EdgeCount-1, options.EdgeCapacity, options.MaxViewers)
	}
	regions := "{name: local, edges: [" + edges + "]}"
	if options.RemoteEdgeCount > 0 {
		regions += fmt.Sprintf(", {name: remote, edges: ["+edgesFormat+"]}", options.RemoteEdgeCount, options.EdgeCapacity, options.MaxViewers)
	}
	s, err := scenario.Parse(fmt.Appendf(nil, scenarioFormat, regions), scenario.Overrides{})
	if err != nil {
		return nil, err
	}
	d := &Deployment{options: options}
	d.LocalNodes = slices.Concat(s.ListNodes(scenario.RoleEdge, 0), s.ListNodes(scenario.RoleShield, 0), s.ListNodes(scenario.RoleSteering, 0))
	if d.Cluster, err = cluster.New(s, options.Cluster); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	// The scenario's publisher never runs, so its address is free.
	ingestAddress := d.Addresses[s.ListNodes(scenario.RolePublisher, 0)[0]]
	steps := []func() error{
		func() error { return d.buildURLs(d.ViewerAddresses[s.ListNodes(scenario.RoleSteering, 0)[0]].String()) },
		func() error { return d.Start(ctx) },
		func() error { return d.startIngest(ctx, ingestAddress) },
	}
	if !options.OmitsEncoder {
		steps = append(steps, d.StartEncoder, func() error { return d.waitForSegments(ctx) })
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return nil, errors.Join(err, d.Close())
		}
	}
	return d, nil
}

func (d *Deployment) buildURLs(steeringAddress string) error {
	token, err := d.MintToken(auth.AudienceHLS, Channel)
	d.JoinURL, d.PageURL = hlsformat.FormatJoinURL(steeringAddress, token, Channel), player.FormatURL(steeringAddress, token, Channel)
	return err
}

func (d *Deployment) startIngest(ctx context.Context, address netip.AddrPort) error {
	token, tokenPath := rand.Text(), filepath.Join(d.GetDirectory(), "ingest.token")
	d.ingestURL = fmt.Sprintf("http://%s/token/%s/ingest/%s", address, token, Channel)
	executable, err := os.Executable()
	if err := errors.Join(err, os.WriteFile(tokenPath, []byte(token), 0o600)); err != nil {
		return err
	}
	command := exec.Command(cmp.Or(d.options.Cluster.Executable, executable), "publish", "--config", d.GetConfigPath(),
		"--listen", address.String(), "--token-file", tokenPath, "--spool", filepath.Join(d.GetDirectory(), "data", "ingest"))
	command.Stderr = d.options.LogOutput
	if d.publisher, err = process.Start(command); err != nil {
		return err
	}
	return d.publisher.PollUntilSuccess(ctx, pollInterval, func() error {
		connection, err := net.Dial("tcp", address.String())
		if err != nil {
			return fmt.Errorf("the publisher does not listen: %w", err)
		}
		return connection.Close()
	})
}

// GetIngestURL returns the directory to which an encoder pushes Channel.
func (d *Deployment) GetIngestURL() string { return d.ingestURL }

// StartEncoder starts ffmpeg. The previous Encoder must have exited.
func (d *Deployment) StartEncoder() (err error) {
	command := newEncoderCommand(d.ingestURL, &d.options)
	command.Stderr = d.options.LogOutput
	if d.Encoder, err = process.Start(command); err == nil && d.options.EncoderNiceness != 0 {
		// Without CAP_SYS_NICE, a negative value fails, and the encoder keeps its priority.
		_ = syscall.Setpriority(syscall.PRIO_PGRP, d.Encoder.GetID(), d.options.EncoderNiceness)
	}
	return err
}

// ListSavedEntries returns the channel's timeline from the first origin replica.
func (d *Deployment) ListSavedEntries(ctx context.Context) ([]*media.Entry, error) {
	return feed.NewClient(d.AdminClient, "https://"+d.Config.Origins[0].Address).ListEntries(ctx, Channel, 1, feed.MaxListCount)
}

func (d *Deployment) waitForSegments(ctx context.Context) error {
	return d.Encoder.PollUntilSuccess(ctx, pollInterval, func() error {
		if entries, err := d.ListSavedEntries(ctx); len(entries) < media.MaxLiveLagSegments {
			return errors.Join(fmt.Errorf("the origin has saved %d segments from ffmpeg", len(entries)), err)
		}
		return nil
	})
}

// Close kills every process and deletes the data.
func (d *Deployment) Close() error {
	for _, child := range []*process.Process{d.Encoder, d.publisher} {
		if child != nil {
			child.Kill()
		}
	}
	return d.Cluster.Close()
}
