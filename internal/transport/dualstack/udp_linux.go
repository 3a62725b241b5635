package dualstack

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"syscall"

	"github.com/bolero-sports/spillway/internal/transport/udp"
)

// ViewerSockets are the UDP sockets of a node, and the addresses at which viewers reach them.
type ViewerSockets struct {
	// Groups holds the result of udp.ListenGroup for each local address.
	Groups [][]*udp.Socket
	// Address is the IPv4 address, unless there is none. IPv6Address is valid only if there are both.
	Address, IPv6Address netip.AddrPort
	quicOptions          udp.Options
	quicSockets          []*udp.Socket
}

// ListenForViewers binds socketCount sockets to each local address of listenAddress.
//
// Viewers accept datagrams only from viewerAddress, and on a wildcard the routing table chooses the source. So unless
// options.LocalAddresses is set, a wildcard is replaced by the addresses of viewerAddress that the machine has.
func ListenForViewers(ctx context.Context, viewerAddress, listenAddress string, socketCount int, options udp.Options) (*ViewerSockets, error) {
	public, err := Resolve(ctx, viewerAddress)
	if err != nil && !options.LocalAddresses {
		return nil, fmt.Errorf("viewer_address: %w", err)
	}
	local, err := Resolve(ctx, listenAddress)
	if err != nil {
		return nil, fmt.Errorf("viewer_listen_address: %w", err)
	}
	result := &ViewerSockets{quicOptions: udp.Options{
		ReceiveBufferSize: options.ReceiveBufferSize, SendBufferSize: options.SendBufferSize, LocalAddresses: true, DontFragment: true,
	}}
	bind := func(address netip.AddrPort) (uint16, error) {
		sockets, err := udp.ListenGroup(address, socketCount, options)
		if err != nil {
			return 0, err
		}
		result.Groups = append(result.Groups, sockets)
		return sockets[0].GetLocalAddress().Port(), nil
	}
	switch {
	case !local[0].Addr().IsUnspecified():
		err = bindAll(local, bind)
	case options.LocalAddresses:
		err = result.bindWildcard(nil, local[0].Port(), bind)
	default:
		err = result.bindWildcard(public, local[0].Port(), bind)
	}
	if err != nil {
		result.Close()
		return nil, err
	}
	result.selectPublicAddresses(public)
	return result, nil
}

// bindWildcard binds each of preferred that is local. An IPv4 address that is not, as behind a NAT, needs the wildcard.
func (v *ViewerSockets) bindWildcard(preferred []netip.AddrPort, port uint16, bind func(netip.AddrPort) (uint16, error)) error {
	needsIPv4 := false
	for _, address := range preferred {
		_, err := bind(netip.AddrPortFrom(address.Addr(), port))
		if err != nil && !isNotLocal(err) {
			return err
		}
		needsIPv4 = needsIPv4 || err != nil && address.Addr().Is4()
	}
	if len(v.Groups) == 0 {
		if _, err := bind(netip.AddrPortFrom(netip.IPv6Unspecified(), port)); !errors.Is(err, syscall.EAFNOSUPPORT) {
			return err
		}
	} else if !needsIPv4 {
		return nil
	}
	_, err := bind(netip.AddrPortFrom(netip.IPv4Unspecified(), port))
	return err
}

// selectPublicAddresses omits an address of a family that no socket receives.
func (v *ViewerSockets) selectPublicAddresses(public []netip.AddrPort) {
	served := slices.DeleteFunc(slices.Clone(public), func(address netip.AddrPort) bool {
		return len(public) > 1 && !slices.ContainsFunc(v.ListSockets(), func(socket *udp.Socket) bool {
			local := socket.GetLocalAddress().Addr()
			return local == netip.IPv6Unspecified() || local.Is4() == address.Addr().Is4()
		})
	})
	served = append(served, netip.AddrPort{}, netip.AddrPort{})
	v.Address, v.IPv6Address = served[0], served[1]
}

// ListSockets returns the sockets of all groups.
func (v *ViewerSockets) ListSockets() []*udp.Socket { return slices.Concat(v.Groups...) }

// ListenForQUIC returns the result of udp.ListenForQUIC for each group. Close closes those sockets too.
func (v *ViewerSockets) ListenForQUIC() ([]*udp.Socket, error) {
	for _, group := range v.Groups {
		socket, err := udp.ListenForQUIC(group, v.quicOptions)
		if err != nil {
			return nil, err
		}
		v.quicSockets = append(v.quicSockets, socket)
	}
	return v.quicSockets, nil
}

// Close closes all sockets.
func (v *ViewerSockets) Close() {
	for _, socket := range v.quicSockets {
		_ = socket.Close() // Its server may have closed it.
	}
	for _, socket := range v.ListSockets() {
		_ = socket.Close() // The socket's reader may have closed it.
	}
}
