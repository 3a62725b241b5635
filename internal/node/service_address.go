package node

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/bolero-sports/spillway/internal/protocol/dashformat"
	"github.com/bolero-sports/spillway/internal/protocol/hlsformat"
	"github.com/bolero-sports/spillway/internal/protocol/loadreport"
	"github.com/bolero-sports/spillway/internal/protocol/overflow"
	"github.com/bolero-sports/spillway/internal/system/rawsocket"
	"github.com/bolero-sports/spillway/internal/system/supervision"
)

// An overloaded node returns the viewers of each IP address during reliefWindow of every reliefPeriod. All at once would overload the owner.
const reliefPeriod, reliefWindow = 30 * time.Second, 3 * time.Second

const maxReturnedClientCount = 1 << 16

var errNoLease = errors.New("the node has no lease for its service address; it needs `spillway cluster` with the same ticket.keys on the region's other machines, and UDP on the port of each node's address; if those machines are gone for good, see the log of `spillway cluster`")

// SetHeadroomSource sets the function that returns how many further viewers the node can admit, and how many would follow a handover.
// The default is the same for all nodes.
func (e *Environment) SetHeadroomSource(getHeadroom func() (headroom, leavingCount int)) {
	e.supervisor.headroomSource.Store(&getHeadroom)
}

// SetHandover sets whether the node leaves all its service addresses to its successors. The parameters are fields of supervision.Heartbeat.
func (e *Environment) SetHandover(isDraining, keepsShares, releasesAddress bool) {
	e.supervisor.keepsShares.Store(keepsShares)
	e.supervisor.isDraining.Store(isDraining)
	e.supervisor.releasesAddress.Store(releasesAddress)
}

// CheckServiceAddress returns an error if the node has a service address that does not lead to it.
func (e *Environment) CheckServiceAddress() error {
	switch status := e.supervisor.getAddressStatus(); {
	case status == nil:
		return nil
	case status.Holder != e.Name && status.Fault != "":
		return fmt.Errorf("the node does not hold its service address, and %s", status.Fault)
	case status.Holder == "":
		return errNoLease
	case status.Holder != e.Name:
		return fmt.Errorf("%s holds the node's service address", status.Holder)
	default:
		return nil
	}
}

// GetAddressStatus returns nil for a node without a service address. The caller must not modify the result.
func (e *Environment) GetAddressStatus() *loadreport.AddressStatus {
	return e.supervisor.getAddressStatus()
}

// getAddressWarning returns "" unless the service addresses need the operator's attention.
func (e *Environment) getAddressWarning() string {
	status := cmp.Or(e.GetAddressStatus(), &loadreport.AddressStatus{})
	index := slices.IndexFunc(status.Adopted, func(adopted loadreport.AdoptedAddress) bool { return adopted.IsRemoved })
	if status.Fault != "" || index < 0 {
		return status.Fault
	}
	return fmt.Sprintf("the removed service address %s of %s stays until its viewers have left; keep the removed machines running for that long", status.Adopted[index].Address, status.Adopted[index].Owner)
}

func (e *Environment) registerAddressMetrics() {
	addGauge := func(name, help string, getValue func(*loadreport.AddressStatus) int) {
		promauto.With(e.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if status := e.GetAddressStatus(); status != nil {
				return float64(getValue(status))
			}
			return 0
		})
	}
	numbers := map[bool]int{true: 1}
	addGauge("spillway_node_service_address_fenced", "1 if the node has a service address that it does not hold, otherwise 0.",
		func(status *loadreport.AddressStatus) int { return numbers[status.Holder != e.Name] })
	addGauge("spillway_node_service_address_unprotected", "1 if the node holds its service address and no other could take it over, otherwise 0.",
		func(status *loadreport.AddressStatus) int {
			return numbers[status.Holder == e.Name && !status.HasSuccessor]
		})
	addGauge("spillway_node_adopted_addresses", "Other nodes on whose service addresses the node serves viewers.",
		func(status *loadreport.AddressStatus) int { return len(status.Adopted) })
}

// OnAddressChange sets a function that is called when the result of CheckServiceAddress may have changed.
func (e *Environment) OnAddressChange(callback func()) { e.supervisor.addressCallback.Store(&callback) }

// receiveNotices returns when the channel is closed.
func (l *supervisorLink) receiveNotices(observeWrite func(byteCount int)) {
	for {
		var notice supervision.Notice
		socket, err := l.receiveNotice(&notice)
		if err != nil {
			return
		}
		if notice.SentLength > 0 {
			observeWrite(notice.SentLength)
		}
		if notice.ReturnedClient.IsValid() {
			l.returnedClients.SetValue(notice.ReturnedClient, struct{}{})
		}
		if socket == nil {
			l.orphans.handleNotice(&notice, nil)
			continue
		}
		connection, err := rawsocket.DuplicateConnection(socket)
		if socket.Close(); err != nil {
			continue
		}
		if notice.Orphan != nil {
			l.orphans.handleNotice(&notice, connection)
			continue
		}
		l.adopted.addConnection(adoptedConnection{connection, notice.MayReturn})
	}
}

// FindAdoptedAddress returns nil unless request has arrived at another node's service address.
func (e *Environment) FindAdoptedAddress(request *http.Request) *loadreport.AdoptedAddress {
	status := e.GetAddressStatus()
	if status == nil || len(status.Adopted) == 0 {
		return nil
	}
	return status.FindAdopted(request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr).AddrPort().Addr().Unmap())
}

func isPlaybackPath(path string) bool {
	return strings.HasPrefix(path, hlsformat.PathPrefix) || strings.HasPrefix(path, dashformat.PathPrefix) || strings.HasPrefix(path, overflow.PullPrefix)
}

// ReturnViewers wraps a handler of ListenForViewers. Once an adopted address is back with its owner, a viewer stays unless
// its return gains something. Its connections then end after a complete response, so that it reconnects without an error.
func (e *Environment) ReturnViewers(handler http.Handler, isOverloaded func() bool) http.Handler {
	if !e.GetNode().HasServiceAddress() {
		return handler
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		adopted := e.FindAdoptedAddress(request)
		// Health checks and port scans must not keep an address.
		if adopted != nil && adopted.IsRemoved && isPlaybackPath(request.URL.Path) {
			e.supervisor.usedAddresses.Store(adopted.Address, nil)
		}
		if adopted != nil && adopted.IsReturning {
			client := netip.MustParseAddrPort(request.RemoteAddr).Addr().Unmap()
			phase := (xxhash.Sum64(client.AsSlice())/2 + uint64(time.Since(e.startTime))) % uint64(reliefPeriod)
			if e.supervisor.returnedClients.HasKey(client) || !e.isServing.Load() || phase < uint64(reliefWindow) && isOverloaded() {
				writer.Header().Set("Connection", "close")
			}
		}
		handler.ServeHTTP(writer, request)
	})
}
