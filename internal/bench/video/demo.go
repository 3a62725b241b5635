package video

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"

	"github.com/bolero-sports/spillway/internal/bench/cluster"
	"github.com/bolero-sports/spillway/internal/config/units"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/steering/player"
)

const demoEdgeCount = 3

// RunDemo plays the test picture and prints where to watch it, until ctx is cancelled.
func RunDemo(ctx context.Context, output, logOutput io.Writer) (err error) {
	fmt.Fprintln(output, "Starting a cluster and ffmpeg. This takes about 10 s.")
	d, err := Start(ctx, Options{
		// Not every system routes the rest of 127.0.0.0/8, or forwards it from a container.
		Cluster:   cluster.Options{Hosts: []netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, 1})}, Settings: []string{"log_level=warn", "edge.session_log.sample=0%", "origin.retention=10m"}},
		EdgeCount: demoEdgeCount, EdgeCapacity: units.Gbps, MaxViewers: 100, Container: media.ContainerMPEGTS, LogOutput: logOutput,
		// Encoding these takes under one core.
		Renditions: []media.Rendition{
			{Width: 256, Height: 144, Bitrate: 200_000},
			{Width: 426, Height: 240, Bitrate: 400_000},
			{Width: 640, Height: 360, Bitrate: 1_000_000},
			{Width: 960, Height: 540, Bitrate: 2_000_000},
			{Width: 1280, Height: 720, Bitrate: 4_000_000},
		},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	d.printInstructions(output)
	select {
	case <-ctx.Done():
		return nil
	case <-d.Encoder.Done():
		return errors.Join(errors.New("ffmpeg exited"), d.Encoder.Wait())
	}
}

func (d *Deployment) printInstructions(output io.Writer) {
	fmt.Fprintf(output, "\nPlayer page (accept the browser's warning about the demo's certificate):\n  %s\n", d.PageURL)
	fmt.Fprintln(output, "  A browser that keeps exceptions per port also needs one for each edge below.")
	if !player.HasLibrary() {
		fmt.Fprintln(output, "  This build uses the browser's native HLS. For failover, build with hls.js:\n"+
			"  npm ci && npm run build && go build -tags release ./cmd/spillway")
	}
	fmt.Fprintf(output, "\nHLS:\n  ffplay %s\n", d.JoinURL)
	fmt.Fprintf(output, "\nUDP:\n  spillway watch %s --config %s --output - | ffplay -\n", Channel, d.GetConfigPath())
	fmt.Fprintln(output, "\nTo see a failover, add &debug to the page's link, and kill the edge that it shows:")
	for edge := range d.options.EdgeCount {
		fmt.Fprintf(output, "  kill -9 %d  # %s\n", d.GetProcessID(edge), d.ViewerAddresses[edge])
	}
	fmt.Fprintln(output, "\nCtrl-C stops everything.")
}
