package lossylinks

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/system/wait"
)

const (
	sharedBandwidth = 10e6
	sharedRoundTrip = 40 * time.Millisecond
	// secondFlowDelay is how long the first of the two flows runs alone.
	secondFlowDelay = 10 * time.Second
	// shareWindow is the interval over which each side's lowest share is measured. It slides by a second.
	shareWindow = 10 * time.Second
)

// viewerCounts are the sizes of the cells in which viewers share a link only with each other.
var viewerCounts = []int{2, 3, 5, 12}

// shares is the fraction of the link that each side's IP packets took.
type shares struct {
	tcp, spillway float64
	// minTCP and minSpillway are the lowest shares in any shareWindow.
	minTCP, minSpillway float64
	// dropRatio is the fraction of all offered bytes that the queue dropped.
	dropRatio float64
	playback  playback
}

// measureSharing runs one viewer beside one TCP download on a clean link, with each of them first.
func (b *benchmark) measureSharing(ctx context.Context) error {
	listener, err := net.Listen("tcp4", netip.AddrPortFrom(b.pair.Server.Address, 0).String())
	if err != nil {
		return err
	}
	defer listener.Close()
	go serveEndlessDownloads(listener)
	firstFlows := [...]string{"tcp", "spillway"}
	var cells []cell
	for _, congestionControl := range []string{"cubic", "bbr"} {
		for _, queueDepth := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond} {
			for range firstFlows {
				cells = append(cells, cell{bandwidth: sharedBandwidth, roundTrip: sharedRoundTrip, queueDepth: queueDepth, congestionControl: congestionControl})
			}
		}
	}
	for _, queue := range []cell{
		{congestionControl: "cubic", discipline: "pie"}, {congestionControl: "cubic", discipline: "codel"},
		{congestionControl: "cubic", discipline: "pie", usesECN: true}, {congestionControl: "cubic", discipline: "codel", usesECN: true},
		{congestionControl: "bbr", discipline: "pie"}, {congestionControl: "bbr", discipline: "codel"},
	} {
		queue.bandwidth, queue.roundTrip, queue.queueDepth = sharedBandwidth, sharedRoundTrip, time.Second
		for range firstFlows {
			cells = append(cells, queue)
		}
	}
	tcpCellCount := len(cells)
	for range viewerCounts {
		cells = append(cells, cell{bandwidth: sharedBandwidth, roundTrip: sharedRoundTrip, queueDepth: 100 * time.Millisecond, congestionControl: "cubic"})
	}
	results := make([]shares, len(cells))
	if err := b.runCells(ctx, cells, len(cells)/2, func(ctx context.Context, index int, links *emulator) (err error) {
		if index < tcpCellCount {
			results[index], err = b.shareLink(ctx, links, listener.Addr().String(), index%len(firstFlows) == 0)
		} else {
			results[index], err = b.shareAmongViewers(ctx, links, viewerCounts[index-tcpCellCount])
		}
		return err
	}); err != nil {
		return err
	}
	table := tabwriter.NewWriter(b.output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TCP\tqueue\tfirst\tTCP share\tlowest\tspillway share\tlowest\tdropped\tstall s\tplayed Mbit/s")
	for index, result := range results[:tcpCellCount] {
		fmt.Fprintf(table, "%s\t%s\t%s\t%.2f\t%.2f\t%.2f\t%.2f\t%.3f\t%.2f\t%.2f\n",
			cells[index].congestionControl, cells[index].describeQueue(), firstFlows[index%len(firstFlows)],
			result.tcp, result.minTCP, result.spillway, result.minSpillway,
			result.dropRatio, result.playback.stall.Seconds(), result.playback.getMegabitRate())
	}
	fmt.Fprintln(table, "\nviewers, no TCP\tshare\tdropped\tstall s\tplayed Mbit/s")
	for index, result := range results[tcpCellCount:] {
		fmt.Fprintf(table, "%d\t%.2f\t%.3f\t%.2f\t%.2f\n", viewerCounts[index],
			result.spillway, result.dropRatio, result.playback.stall.Seconds(), result.playback.getMegabitRate())
	}
	return table.Flush()
}

func serveEndlessDownloads(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer connection.Close()
			chunk := make([]byte, 1<<16)
			for err := error(nil); err == nil; {
				_, err = connection.Write(chunk)
			}
		}()
	}
}

func (b *benchmark) shareLink(ctx context.Context, links *emulator, downloadAddress string, isTCPFirst bool) (result shares, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	measureTime := time.Now().Add(secondFlowDelay + warmUp)
	tcpDelay, viewerDelay := secondFlowDelay, time.Duration(0)
	if isTCPFirst {
		tcpDelay, viewerDelay = viewerDelay, tcpDelay
	}
	group.Go(func() error {
		if err := wait.Sleep(ctx, tcpDelay); err != nil {
			return err
		}
		connection, err := b.dialTCP(ctx, links.getAddress(0), downloadAddress)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { _ = connection.Close() })
		if _, err = io.Copy(io.Discard, connection); ctx.Err() == nil {
			return fmt.Errorf("TCP download ended early: %w", cmp.Or(err, io.EOF))
		}
		return nil
	})
	group.Go(func() (err error) {
		result.playback, err = b.playSharing(ctx, links, viewerDelay, measureTime)
		return err
	})
	b.measureShares(ctx, links, measureTime, &result)
	cancel()
	err = group.Wait()
	return result, err
}

func (b *benchmark) shareAmongViewers(ctx context.Context, links *emulator, viewerCount int) (result shares, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	measureTime, playbacks := time.Now().Add(secondFlowDelay+warmUp), make([]playback, viewerCount)
	for index := range playbacks {
		group.Go(func() (err error) {
			playbacks[index], err = b.playSharing(ctx, links, secondFlowDelay/time.Duration(viewerCount)*time.Duration(index), measureTime)
			return err
		})
	}
	b.measureShares(ctx, links, measureTime, &result)
	cancel()
	err = group.Wait()
	for _, observed := range playbacks {
		result.playback.addPlayback(observed)
	}
	return result, err
}

// playSharing plays on the emulator's first link, after delay.
func (b *benchmark) playSharing(ctx context.Context, links *emulator, delay time.Duration, measureTime time.Time) (playback, error) {
	if err := wait.Sleep(ctx, delay); err != nil {
		return playback{}, err
	}
	return b.playSpillway(ctx, viewerPlan{address: links.getAddress(0), links: links, startTime: time.Now(), measureTime: measureTime})
}

// measureShares returns early if ctx is done, whose cause the caller reports.
func (b *benchmark) measureShares(ctx context.Context, links *emulator, measureTime time.Time, result *shares) {
	_ = wait.SleepUntil(ctx, measureTime)
	links.tcpBytes.Store(0)
	links.udpBytes.Store(0)
	links.droppedBytes.Store(0)
	tcpTotals, udpTotals := []int64{0}, []int64{0}
	for elapsed := time.Second; elapsed <= b.Duration; elapsed += time.Second {
		_ = wait.SleepUntil(ctx, measureTime.Add(elapsed))
		tcpTotals, udpTotals = append(tcpTotals, links.tcpBytes.Load()), append(udpTotals, links.udpBytes.Load())
	}
	_ = wait.SleepUntil(ctx, measureTime.Add(b.Duration))
	result.minTCP, result.minSpillway = findLowestShare(tcpTotals), findLowestShare(udpTotals)
	linkBytes := sharedBandwidth / 8 * b.Duration.Seconds()
	result.tcp, result.spillway = float64(links.tcpBytes.Load())/linkBytes, float64(links.udpBytes.Load())/linkBytes
	dropped := float64(links.droppedBytes.Load()) / linkBytes
	result.dropRatio = dropped / (dropped + result.tcp + result.spillway)
}

// findLowestShare takes the cumulative bytes at each second. It returns NaN if they span less than shareWindow.
func findLowestShare(totals []int64) float64 {
	const windowLength = int(shareWindow / time.Second)
	lowest := math.NaN()
	for end := windowLength; end < len(totals); end++ {
		if share := float64(totals[end]-totals[end-windowLength]) / (sharedBandwidth / 8 * shareWindow.Seconds()); end == windowLength || share < lowest {
			lowest = share
		}
	}
	return lowest
}
