package hlsjoin

import (
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/bench/tcppath"
	"github.com/bolero-sports/spillway/internal/testutil"
)

// linkClasses has the mobile class of scenarios/broadcast.yaml, and fixed links. Their loss applies in each direction.
var linkClasses = map[string]*netem.LinkClass{
	"clean": newLinkClass(12e6, 20*time.Millisecond, 0, 100*time.Millisecond),
	"lossy": newLinkClass(12e6, 60*time.Millisecond, 0.05, 100*time.Millisecond),
	"slow":  newLinkClass(1.5e6, 60*time.Millisecond, 0, 30*time.Millisecond),
	"bursts": {
		Bandwidth: netem.NewConstant(12e6), RTT: netem.NewConstant(60 * time.Millisecond), QueueDepth: 100 * time.Millisecond,
		BurstTimeFraction: 0.05, MeanBurstDuration: 4 * time.Millisecond,
	},
	"mobile": {
		Bandwidth: netem.Range[float64]{Min: 3e6, Max: 20e6}, UpstreamBandwidth: netem.Range[float64]{Min: 1e6, Max: 8e6},
		RTT: netem.Range[time.Duration]{Min: 30 * time.Millisecond, Max: 80 * time.Millisecond}, Jitter: 10 * time.Millisecond,
		Loss: netem.Range[float64]{Min: 0.015, Max: 0.075}, BurstTimeFraction: 0.005, MeanBurstDuration: 20 * time.Millisecond, QueueDepth: 200 * time.Millisecond,
	},
}

func newLinkClass(bandwidth float64, rtt time.Duration, loss float64, queueDepth time.Duration) *netem.LinkClass {
	return &netem.LinkClass{Bandwidth: netem.NewConstant(bandwidth), RTT: netem.NewConstant(rtt), Loss: netem.NewConstant(loss), QueueDepth: queueDepth}
}

var networkCount atomic.Int32

// network is a namespace of viewers, each with a link to the servers. The page's server is reached without delay.
type network struct {
	*tcppath.Forwarder
	startTime time.Time
	// linkCount is the seed of the latest link, so that the nth joins of all models have the same one.
	linkCount atomic.Uint64
	links     [tcppath.AddressCount]atomic.Pointer[netem.Link]
}

func newNetwork(b *testing.B, server string) *network {
	n := &network{startTime: time.Now()}
	n.Forwarder = testutil.RequireValue(tcppath.NewForwarder(tcppath.Config{
		MachineIndex: int(networkCount.Add(1)), Start: n.startTime, ScheduleTrain: n.scheduleTrain, RecordLag: func(time.Duration) {},
		TunesServers: strings.Contains(server, "+tune"),
	}))
	var addresses []netlink.Addr
	testutil.RequireSuccess(b, n.CallInNamespace(func() (err error) {
		setKernelParameter(b, "tcp_no_metrics_save", "1")
		addresses, err = netlink.AddrList(nil, netlink.FAMILY_V4)
		return err
	}))
	// nginx has the congestion control of its route.
	for _, route := range testutil.RequireValue(netlink.RouteList(nil, netlink.FAMILY_V4)) {
		if route.Congctl = map[string]string{"nginx": "cubic", "nginx+tune": "bbr", "router": "cubic", "router+tune": "bbr"}[server]; route.Congctl != "" && route.Dst.Contains(addresses[0].IP) {
			testutil.RequireSuccess(b, netlink.RouteChange(&route))
		}
	}
	// A forwarder keeps its scheduler processor while it sleeps in the kernel.
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 1)
	var forwarder sync.WaitGroup
	forwarder.Go(func() { n.Run(b.Context()) })
	b.Cleanup(forwarder.Wait)
	return n
}

func (n *network) drawLink(viewerIndex int) {
	n.links[viewerIndex].Store(new(netem.NewLink(linkClasses[*linkName], n.linkCount.Add(1), time.Since(n.startTime))))
}

func (n *network) scheduleTrain(train *tcppath.Train) {
	link := n.links[train.ViewerIndex].Load()
	for index, length := range train.Lengths {
		arrival, isDelivered := train.SentAt, true
		switch {
		case train.Server.Port() == pagePort || link == nil:
		case train.IsDownstream:
			arrival, isDelivered = link.SendDownstream(train.SentAt, length)
		default:
			arrival, isDelivered = link.SendUpstreamPacket(train.SentAt, length)
		}
		if isDelivered {
			train.Arrivals[index] = arrival
		}
	}
}
