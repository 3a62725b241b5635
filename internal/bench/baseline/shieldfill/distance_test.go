package shieldfill

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/bolero-sports/spillway/internal/bench/netem"
	"github.com/bolero-sports/spillway/internal/config"
	"github.com/bolero-sports/spillway/internal/distribution/feed"
	"github.com/bolero-sports/spillway/internal/distribution/feed/feedtest"
	"github.com/bolero-sports/spillway/internal/distribution/relay"
	"github.com/bolero-sports/spillway/internal/media"
	"github.com/bolero-sports/spillway/internal/node"
	"github.com/bolero-sports/spillway/internal/node/nodetest"
	"github.com/bolero-sports/spillway/internal/node/pki"
	"github.com/bolero-sports/spillway/internal/shield"
	"github.com/bolero-sports/spillway/internal/testutil"
)

const (
	// warmUpCount is the number of entries that open the connections, and are not in the figures.
	warmUpCount = 5
	// failedDelay stands for a fetch that failed. It is the relay's timeout.
	failedDelay = 6 * time.Second
)

var (
	roundTripsFlag        = flag.String("rtt", "20,100,200", "round-trip times between the origin and a region, in ms")
	lossesFlag            = flag.String("loss", "0,0.5,2", "packet loss of that link in each direction, in percent")
	bandwidthFlag         = flag.Float64("bandwidth", 1000, "bandwidth of that link, in Mbit/s")
	queueDepthFlag        = flag.Duration("queue", 20*time.Millisecond, "queue depth of each link")
	shieldBandwidthFlag   = flag.Float64("shield-bandwidth", 0, "egress of each shield in Mbit/s, or 0 for loopback")
	edgeBandwidthFlag     = flag.Float64("edge-bandwidth", 0, "egress of each edge in Mbit/s, or 0 for loopback")
	peersFlag             = flag.Bool("peers", true, "edges forward segments to each other")
	stripeCountFlag       = flag.Int("stripes", 1, "fetch each segment in this many stripes from consecutive shields, a rejected design")
	sendSlotsFlag         = flag.Int("send-slots", 0, "shields send this many complete segments at a time, a rejected design")
	lostShieldFlag        = flag.Uint64("lose-shield", 0, "sequence number before which the top rendition's shield goes silent")
	congestionControlFlag = flag.String("congestion", "bbr", "TCP congestion control of the servers")
	rangesFlag            = flag.Bool("ranges", false, "fetch in ranges with BBR too, a rejected design")
	restartFlag           = flag.Bool("restart-bbr", false, "restart BBR for each response of the origin, a rejected design")
	edgeCountFlag         = flag.Int("edges", 1, "edges in each region")
	entryCountFlag        = flag.Int("entries", 25, "measured entries in each region")
	traceFlag             = flag.Bool("delays", false, "log the delay of each fetch")
	seedFlag              = flag.Uint64("seed", 1, "seed of the losses and the segment lengths")

	ladder = []media.Rendition{{Bitrate: 400e3}, {Bitrate: 1e6}, {Bitrate: 2.5e6}, {Bitrate: 5e6}, {Bitrate: 8e6}}
)

// BenchmarkDistantOrigin measures the time from a save until an edge holds the verified segment, with the kernel's TCP over an
// emulated link. Each combination of -rtt and -loss has its own three replicas, which serve from memory, three shields and edges.
func BenchmarkDistantOrigin(b *testing.B) {
	if !isolateBenchmark(b) {
		return
	}
	runTrafficControl(b, "qdisc add dev lo root handle 1: htb")
	network := newEmulatedNetwork(b, *congestionControlFlag)
	var regions []*distantRegion
	for _, roundTrip := range parseNumbers(b, *roundTripsFlag) {
		for _, loss := range parseNumbers(b, *lossesFlag) {
			regions = append(regions, newDistantRegion(b, network, time.Duration(roundTrip*float64(time.Millisecond)), loss))
		}
	}
	network.startForwarding(b)
	for _, region := range regions {
		region.startNodes(b)
	}
	content := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	var group sync.WaitGroup
	for index, region := range regions {
		group.Go(func() {
			// The regions take turns, so that they do not compete for the processors.
			time.Sleep(feedtest.SegmentDuration * time.Duration(index) / time.Duration(len(regions)))
			region.publishEntries(b, content, rand.New(rand.NewPCG(*seedFlag, uint64(index))))
		})
	}
	group.Wait()
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "rtt\tloss\tmean ms\tp50 ms\tp99 ms\tover 1 s\tlowest mean ms\ttop mean ms\tfirst ms\tfailed\torigin fetches\torigin bytes\t")
	for _, region := range regions {
		region.printRow(b, table)
	}
	testutil.RequireSuccess(b, table.Flush())
}

func parseNumbers(b *testing.B, list string) (numbers []float64) {
	for text := range strings.SplitSeq(list, ",") {
		number, err := strconv.ParseFloat(text, 64)
		testutil.RequireSuccess(b, err)
		numbers = append(numbers, number)
	}
	return numbers
}

type distantRegion struct {
	*nodetest.Deployment
	roundTrip     time.Duration
	lossPercent   float64
	source        *feedtest.Source
	originMetrics *prometheus.Registry
	edges         []*relay.Relay
	savedBytes    int

	mutex sync.Mutex
	// delays is indexed by rendition. firstDelay is the longest of the first entry, which finds no warm connection.
	delays     [][]time.Duration
	firstDelay time.Duration
}

func newDistantRegion(b *testing.B, network *emulatedNetwork, roundTrip time.Duration, lossPercent float64) *distantRegion {
	r := &distantRegion{
		Deployment: nodetest.NewDeployment(b, nodetest.Layout{ShieldCount: regionShieldCount, EdgeCount: *edgeCountFlag}),
		roundTrip:  roundTrip, lossPercent: lossPercent, source: feedtest.NewSource(), originMetrics: prometheus.NewRegistry(),
		delays: make([][]time.Duration, len(ladder)),
	}
	r.Network = network
	r.UpdateConfig(func(settings *config.Config) {
		settings.LogLevel = slog.LevelError
		for index := range settings.Origins {
			settings.Origins[index].Region = ""
		}
		// All nodes share one heap.
		settings.Shield.Cache.LiveLifetime, settings.Edge.Cache.LiveLifetime = 10*time.Second, 10*time.Second
	})
	replicas := r.Config.Origins
	network.addLink(netem.LinkClass{
		Bandwidth: netem.NewConstant(*bandwidthFlag * 1e6), RTT: netem.NewConstant(roundTrip), Loss: netem.NewConstant(lossPercent / 100), QueueDepth: *queueDepthFlag,
	}, *seedFlag, replicas[0].Address, replicas[1].Address, replicas[2].Address)
	for _, server := range r.Config.ListNodes() {
		if bandwidth := map[pki.Role]float64{pki.RoleShield: *shieldBandwidthFlag, pki.RoleEdge: *edgeBandwidthFlag}[server.Role]; bandwidth > 0 {
			limitEgress(b, server.Address, bandwidth*1e6)
		}
	}
	return r
}

func (r *distantRegion) startNodes(b *testing.B) {
	go r.source.SendHeartbeats(b.Context())
	handler := feed.NewHandler(r.source, r.originMetrics)
	if *congestionControlFlag != "bbr" || *rangesFlag {
		handler = feed.RecommendRanges(handler)
	}
	if *restartFlag {
		handler = restartBBR(b, handler)
	}
	for _, replica := range r.Config.Origins {
		r.StartHandlers(replica.Name, func(env *node.Environment) { env.Handle(feed.PathPrefix, handler, pki.RoleShield) })
	}
	var shields []*nodetest.Node
	for _, server := range r.Config.Regions[0].Shields {
		if *sendSlotsFlag == 0 {
			shields = append(shields, r.Start(server.Name, shield.Run))
			continue
		}
		r.StartHandlers(server.Name, func(env *node.Environment) {
			source := relay.NewForShield(env)
			go source.Run(b.Context())
			env.Handle(feed.PathPrefix, feed.NewHandler(sendInOrder(source, *sendSlotsFlag), env.Metrics), pki.RoleEdge)
		})
	}
	for _, server := range shields {
		server.WaitUntilReady()
	}
	for _, server := range r.Config.Regions[0].Edges {
		var edge *relay.Relay
		r.StartHandlers(server.Name, func(env *node.Environment) {
			if *peersFlag {
				edge = testutil.RequireValue(relay.NewForEdge(env))
				env.Handle(feed.SegmentsPath, feed.NewHandler(edge, prometheus.NewRegistry()), pki.RoleEdge)
			} else {
				edge = relay.NewOverShields(env)
			}
		})
		go edge.Run(b.Context())
		edge.GetWindow().WaitUntilConfirmed(b.Context())
		r.edges = append(r.edges, edge)
	}
}

// publishEntries saves random slices of content as segments, and makes every edge fetch every rendition.
func (r *distantRegion) publishEntries(b *testing.B, content []byte, random *rand.Rand) {
	var group sync.WaitGroup
	defer group.Wait()
	ticker := time.NewTicker(feedtest.SegmentDuration)
	defer ticker.Stop()
	for previous := range uint64(warmUpCount + *entryCountFlag) {
		<-ticker.C
		if previous+1 == *lostShieldFlag {
			limitEgress(b, r.Config.Regions[0].Shields[relay.ComputeSegmentKey(channel, len(ladder)-1)%regionShieldCount].Address, 8)
		}
		var segments [][]byte
		// An entry has room for more tracks than renditions.
		var stripes []media.Track
		for _, rendition := range ladder {
			length := int(float64(rendition.Bitrate) / 8 * feedtest.SegmentDuration.Seconds() * (0.8 + 0.4*random.Float64()))
			for range *stripeCountFlag {
				stripes, segments = append(stripes, media.Track{Rendition: rendition}), append(segments, content[random.IntN(len(content)-length):][:length / *stripeCountFlag])
			}
			r.savedBytes += length
		}
		entry := r.source.Append(media.Entry{
			Channel: channel, Duration: feedtest.SegmentDuration, TargetDuration: feedtest.SegmentDuration, Renditions: ladder[:1], Program: media.Program{Tracks: stripes[1:]},
		}, segments...)
		savedTime := time.Now()
		for _, edge := range r.edges {
			for index := range ladder {
				group.Go(func() {
					err := fetchRendition(b, edge, entry.Sequence, index, segments)
					delay := time.Since(savedTime).Round(time.Millisecond)
					if err != nil {
						delay = failedDelay
					}
					r.recordDelay(entry.Sequence, index, delay)
				})
			}
		}
	}
}

// fetchRendition fetches all stripes of a rendition, and compares them with those of expected.
func fetchRendition(b *testing.B, edge *relay.Relay, sequence uint64, renditionIndex int, expected [][]byte) error {
	entry, err := edge.GetEntry(b.Context(), channel, sequence)
	if err != nil {
		return err
	}
	var fetches errgroup.Group
	for stripe := range *stripeCountFlag {
		index := renditionIndex**stripeCountFlag + stripe
		fetches.Go(func() error {
			segment, err := edge.GetSegment(b.Context(), entry, index, relay.Live)
			if err == nil && !bytes.Equal(segment, expected[index]) {
				b.Errorf("sequence %d, rendition %d: the bytes differ from the origin's", sequence, renditionIndex)
			}
			return err
		})
	}
	return fetches.Wait()
}

func (r *distantRegion) recordDelay(sequence uint64, renditionIndex int, delay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if sequence == 1 {
		r.firstDelay = max(r.firstDelay, delay)
	} else if sequence > warmUpCount {
		r.delays[renditionIndex] = append(r.delays[renditionIndex], delay)
	}
}

// printRow gives the origin's fetches and bytes as ratios to what was saved, including the warm-up.
func (r *distantRegion) printRow(b *testing.B, table io.Writer) {
	delays := slices.Sorted(slices.Values(slices.Concat(r.delays...)))
	for index := range r.delays {
		if *traceFlag {
			fmt.Printf("%v, %g%%, rendition %d: %v\n", r.roundTrip, r.lossPercent, index, r.delays[index])
		}
	}
	countFrom := func(threshold time.Duration) int {
		index, _ := slices.BinarySearch(delays, threshold)
		return len(delays) - index
	}
	fmt.Fprintf(table, "%v\t%g%%\t%d\t%d\t%d\t%.1f%%\t%d\t%d\t%d\t%d\t%.2f\t%.2f\t\n", r.roundTrip, r.lossPercent,
		computeMeanMilliseconds(delays), delays[len(delays)/2].Milliseconds(), delays[len(delays)*99/100].Milliseconds(),
		100*float64(countFrom(time.Second))/float64(len(delays)),
		computeMeanMilliseconds(r.delays[0]), computeMeanMilliseconds(r.delays[len(ladder)-1]), r.firstDelay.Milliseconds(), countFrom(failedDelay),
		r.sumOriginCounter(b, "spillway_feed_segments_served_total")/float64(len(ladder)*(warmUpCount+*entryCountFlag)),
		r.sumOriginCounter(b, "spillway_feed_segment_bytes_served_total")/float64(r.savedBytes))
}

func (r *distantRegion) sumOriginCounter(b *testing.B, name string) (sum float64) {
	families, err := r.originMetrics.Gather()
	testutil.RequireSuccess(b, err)
	for _, family := range families {
		for _, series := range family.GetMetric() {
			if family.GetName() == name {
				sum += series.GetCounter().GetValue()
			}
		}
	}
	return sum
}

func computeMeanMilliseconds(delays []time.Duration) int64 {
	var sum time.Duration
	for _, delay := range delays {
		sum += delay
	}
	return sum.Milliseconds() / int64(len(delays))
}
