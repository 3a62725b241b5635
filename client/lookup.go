package client

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"
)

// maxLookupSpread is how long a start waits for other regions' names once one has an address. The rest are resolved during playback.
const maxLookupSpread = 300 * time.Millisecond

type hostResolver func(ctx context.Context, network, host string) ([]netip.Addr, error)

// steeringRegion resolves the names of a Region.
type steeringRegion struct {
	Region
	// family is that of findBoundFamily.
	family     string
	lookUpHost hostResolver
	logger     *slog.Logger
	// The stream's mutex guards these. isResolved says that the latest lookup had an answer for every name.
	isResolving, isResolved bool
}

func newSteeringRegions(options *Options) (regions []*steeringRegion) {
	family, lookUpHost := findBoundFamily(options.Token), options.lookUpHost
	if lookUpHost == nil {
		lookUpHost = net.DefaultResolver.LookupNetIP
	}
	for _, region := range options.Regions {
		region.Steering = slices.Clone(region.Steering)
		regions = append(regions, &steeringRegion{Region: region, family: family, lookUpHost: lookUpHost, logger: options.Logger})
	}
	return regions
}

// lookUpNodes resolves the region's names concurrently, and also returns the first error. It calls onSuccess for each name that has an address.
func (r *steeringRegion) lookUpNodes(ctx context.Context, onSuccess func()) ([]peer, error) {
	var group sync.WaitGroup
	results, errs := make([][]peer, len(r.Steering)), make([]error, len(r.Steering))
	for index, hostPort := range r.Steering {
		group.Go(func() {
			var err error
			if results[index], err = r.lookUpName(ctx, strings.TrimSpace(hostPort)); err == nil {
				onSuccess()
			} else if errs[index] = fmt.Errorf("steering address %q: %w", hostPort, err); ctx.Err() == nil {
				r.logger.Warn("steering address is unusable", "error", errs[index])
			}
		})
	}
	group.Wait()
	return slices.Concat(results...), cmp.Or(errs...)
}

func (r *steeringRegion) lookUpName(ctx context.Context, hostPort string) (nodes []peer, err error) {
	host, service, err := net.SplitHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "udp", service)
	if err != nil {
		return nil, err
	}
	hostAddresses, err := r.lookUpHost(ctx, "ip", host)
	var addresses []netip.AddrPort
	for _, address := range hostAddresses {
		addresses = append(addresses, netip.AddrPortFrom(address.Unmap(), uint16(port)))
	}
	for _, address := range preferFamily(addresses, r.family) {
		nodes = append(nodes, peer{address: address, httpsHost: hostPort})
	}
	return nodes, err
}

// lookUpRegions returns the nodes of each region that are known maxLookupSpread after the first, and the first error.
func lookUpRegions(ctx context.Context, regions []*steeringRegion) ([][]peer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	limitWait := sync.OnceFunc(func() { time.AfterFunc(maxLookupSpread, cancel) })
	var group sync.WaitGroup
	results, errs := make([][]peer, len(regions)), make([]error, len(regions))
	for index, region := range regions {
		group.Go(func() {
			results[index], errs[index] = region.lookUpNodes(ctx, limitWait)
			region.isResolved = errs[index] == nil
		})
	}
	group.Wait()
	return results, cmp.Or(errs...)
}

// refreshRegions resolves the regions' names again in the background: all with includesResolved, and otherwise those that have failed.
// A region keeps its nodes unless every name has an answer. The caller holds the mutex.
func (s *Stream) refreshRegions(includesResolved bool) {
	peers := s.network.peers
	for _, region := range peers.regions {
		if region.isResolving || region.isResolved && !includesResolved {
			continue
		}
		region.isResolving = true
		s.goroutines.Go(func() {
			servers, err := region.lookUpNodes(s.lifetime, func() {})
			s.updateViewer(time.Now(), func(time.Duration) {
				region.isResolving, region.isResolved = false, err == nil
				index := slices.Index(peers.listedRegions, region)
				if len(servers) == 0 || index >= 0 && err != nil {
					return
				}
				if index < 0 {
					index, peers.listedRegions = len(peers.listedRegions), append(peers.listedRegions, region)
				}
				s.viewer.SetSteeringNodes(index, region.Name, peers.addSteeringNodes(servers))
			})
		})
	}
}
