package hlsmodel

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/bench/tcppath"
	"github.com/bolero-sports/spillway/internal/bench/video"
)

// viewerTimeout ends a viewer that never starts.
const viewerTimeout = 90 * time.Second

// path is one viewer's link to the nodes. The page's server is reached without delay.
type path struct {
	*tcppath.Forwarder
	nodes []netip.AddrPort
	link  netem.Link
	// silenceAfter is 0 if the viewer's edge never goes silent.
	silenceAfter time.Duration
	phase        time.Duration

	// joinTime is that of the first packet to a node.
	joinTime      time.Duration
	receivedBytes map[netip.AddrPort]int
	// busiestNode has sent the most, and no longer changes once it is silent.
	busiestNode netip.AddrPort
}

func newPath(deployment *video.Deployment, class *netem.LinkClass, seed uint64) *path {
	return &path{
		nodes: deployment.ViewerAddresses, link: netem.NewLink(class, seed, 0), receivedBytes: make(map[netip.AddrPort]int),
		phase: netem.Range[time.Duration]{Max: segmentDuration}.Draw(new(netem.NewRandom(seed, 0))),
	}
}

func (p *path) runViewer(ctx context.Context, index int, measuresFreeze bool, play playFunc) (observed observation, err error) {
	var watchDuration time.Duration
	if measuresFreeze {
		p.silenceAfter, watchDuration = silenceDelay+p.phase, freezeWatchDuration
	}
	// Each viewer has a forwarder, because a browser does not choose its address.
	// A random prefix keeps the kernel from applying what it measured for an earlier viewer.
	if p.Forwarder, err = tcppath.NewForwarder(tcppath.Config{
		MachineIndex: int(p.phase % 1000), Index: index, Start: time.Now(), ScheduleTrain: p.scheduleTrain, RecordLag: func(time.Duration) {},
	}); err != nil {
		return observed, err
	}
	ctx, cancel := context.WithTimeout(ctx, viewerTimeout)
	var forwarder sync.WaitGroup
	forwarder.Go(func() { p.Run(ctx) })
	observed, err = play(ctx, p, watchDuration)
	cancel()
	forwarder.Wait()
	_, closeErr := p.Close()
	return observed, errors.Join(err, closeErr)
}

func (p *path) scheduleTrain(train *tcppath.Train) {
	isNode := slices.Contains(p.nodes, train.Server)
	if isNode && p.joinTime == 0 {
		p.joinTime = train.SentAt
	}
	isSilent := p.silenceAfter > 0 && p.joinTime > 0 && train.SentAt > p.joinTime+p.silenceAfter
	for index, length := range train.Lengths {
		arrival, isDelivered := train.SentAt, true
		switch {
		case !isNode:
		case isSilent && train.Server == p.busiestNode:
			isDelivered = false
		case train.IsDownstream:
			arrival, isDelivered = p.link.SendDownstream(train.SentAt, length)
			if p.receivedBytes[train.Server] += length; !isSilent && p.receivedBytes[train.Server] > p.receivedBytes[p.busiestNode] {
				p.busiestNode = train.Server
			}
		default:
			arrival, isDelivered = p.link.SendUpstreamPacket(train.SentAt, length)
		}
		if isDelivered {
			train.Arrivals[index] = arrival
		}
	}
}
