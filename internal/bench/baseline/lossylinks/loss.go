package lossylinks

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"os"
	"sync"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/bench/baseline/nginx"
	"github.com/bolero-sports/spillway/internal/bench/report"
	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	nginxPort = 443
	// joinTimeout ends a join without a segment, which then counts with this time.
	joinTimeout = 20 * time.Second
	// MaxViewerCount bounds JoinCount + PlayerCount, because every viewer of a cell has its own address.
	MaxViewerCount = maxClientCount / contenderCount
	contenderCount = 3
)

type contender struct {
	name string
	play func(context.Context, viewerPlan) (playback, error)
	// isJoinOnly marks a contender whose playback equals another's.
	isJoinOnly bool
}

// contenderResult is the result of one contender in one cell.
type contenderResult struct {
	mutex    sync.Mutex
	joins    report.Sketch
	playback playback
}

func (b *benchmark) compareUnderLoss(ctx context.Context) error {
	address := netip.AddrPortFrom(b.pair.Server.Address, nginxPort)
	server, err := b.startNginx(ctx, address)
	if err != nil {
		return err
	}
	defer server.Close()
	epoch := time.Now()
	newHLSPlayer := func(hasSteering bool) func(context.Context, viewerPlan) (playback, error) {
		return func(ctx context.Context, plan viewerPlan) (playback, error) {
			return (&hlsPlayer{benchmark: b, plan: plan, server: address, epoch: epoch}).playStream(ctx, hasSteering), nil
		}
	}
	contenders := [contenderCount]contender{
		{name: "spillway", play: b.playSpillway},
		{name: "nginx", play: newHLSPlayer(true)},
		{name: "nginx, no steering", play: newHLSPlayer(false), isJoinOnly: true},
	}
	var cells []cell
	for _, roundTrip := range []time.Duration{60 * time.Millisecond, 150 * time.Millisecond} {
		for _, loss := range []float64{0.02, 0.05, 0.08} {
			cells = append(cells, cell{bandwidth: 12e6, roundTrip: roundTrip, queueDepth: 100 * time.Millisecond, loss: loss, congestionControl: "bbr"})
		}
	}
	results := make([][contenderCount]contenderResult, len(cells))
	if err := b.runCells(ctx, cells, 1, func(ctx context.Context, cellIndex int, links *emulator) error {
		group, ctx := errgroup.WithContext(ctx)
		for index := range contenders {
			b.scheduleViewers(ctx, group, links, index, &contenders[index], &results[cellIndex][index])
		}
		return group.Wait()
	}); err != nil {
		return err
	}
	return b.printLossTable(cells, contenders, results)
}

func (b *benchmark) startNginx(ctx context.Context, address netip.AddrPort) (*nginx.Server, error) {
	certificate, err := b.nodes.GetSecrets().ReadViewerCertificate()
	if err != nil {
		return nil, err
	}
	// A connection idles between segments. Without this, each one would begin in slow start.
	if err := os.WriteFile("/proc/sys/net/ipv4/tcp_slow_start_after_idle", []byte("0"), 0); err != nil {
		return nil, err
	}
	return nginx.Start(ctx, nginx.Options{Address: address, Certificate: certificate, Files: createHLSFiles()})
}

// scheduleViewers starts the players within one segment duration, and the joins evenly over the run.
func (b *benchmark) scheduleViewers(ctx context.Context, group *errgroup.Group, links *emulator, contenderIndex int, c *contender, result *contenderResult) {
	now := time.Now()
	for index := range b.JoinCount + b.PlayerCount {
		plan := viewerPlan{
			address: links.getAddress(index*contenderCount + contenderIndex), links: links, isJoinOnly: index < b.JoinCount,
		}
		timeout := joinTimeout
		switch {
		case plan.isJoinOnly:
			plan.startTime = now.Add((warmUp + b.Duration) / time.Duration(b.JoinCount) * time.Duration(index))
		case c.isJoinOnly:
			return
		default:
			plan.startTime, timeout = now.Add(segmentDuration/time.Duration(b.PlayerCount)*time.Duration(index-b.JoinCount)), warmUp+b.Duration
		}
		plan.measureTime = plan.startTime.Add(warmUp)
		group.Go(func() error {
			if err := wait.SleepUntil(ctx, plan.startTime); err != nil {
				return err
			}
			ctx, cancel := context.WithDeadline(ctx, plan.startTime.Add(timeout))
			defer cancel()
			observed, err := c.play(ctx, plan)
			result.mutex.Lock()
			defer result.mutex.Unlock()
			result.joins.AddDuration(cmp.Or(observed.joinTime, timeout))
			if !plan.isJoinOnly {
				result.playback.addPlayback(observed)
			}
			return err
		})
	}
}

func (b *benchmark) printLossTable(cells []cell, contenders [contenderCount]contender, results [][contenderCount]contenderResult) error {
	table := tabwriter.NewWriter(b.output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "RTT\tloss\tcontender\tjoin p50 ms\tjoin p99 ms\tp99 ratio\tstall s\tstall ratio\tplayed Mbit/s")
	for cellIndex, c := range cells {
		for index, contender := range contenders {
			result := &results[cellIndex][index]
			joins := result.joins.Summarize()
			fmt.Fprintf(table, "%s\t%.0f%%\t%s\t%.0f\t%.0f\t%.1f\t", c.roundTrip, 100*c.loss, contender.name,
				joins.P50, joins.P99, joins.P99/results[cellIndex][0].joins.Summarize().P99)
			if stall := result.playback.stall.Seconds(); contender.isJoinOnly {
				fmt.Fprintln(table, "-\t-\t-")
			} else {
				fmt.Fprintf(table, "%.2f\t%.4f\t%.2f\n", stall, stall/b.Duration.Seconds()/float64(b.PlayerCount), result.playback.getMegabitRate())
			}
		}
	}
	return table.Flush()
}
