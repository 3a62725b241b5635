// Package dualstack binds a listener to both the IPv4 and the IPv6 address of a host name. The standard library binds only one.
package dualstack

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
)

// Resolve returns the first IPv4 and then the first IPv6 address of "host:port", or the one of them that exists.
// An empty or unspecified host gives the IPv6 unspecified address alone, which stands for both families.
func Resolve(ctx context.Context, address string) ([]netip.AddrPort, error) {
	host, service, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "tcp", service)
	if err != nil {
		return nil, err
	}
	if literal, _ := netip.ParseAddr(host); host == "" || literal.IsUnspecified() {
		return []netip.AddrPort{netip.AddrPortFrom(netip.IPv6Unspecified(), uint16(port))}, nil
	}
	hostAddresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	var addresses []netip.AddrPort
	for _, isIPv4 := range []bool{true, false} {
		if index := slices.IndexFunc(hostAddresses, func(candidate netip.Addr) bool { return candidate.Unmap().Is4() == isIPv4 }); index >= 0 {
			addresses = append(addresses, netip.AddrPortFrom(hostAddresses[index].Unmap(), uint16(port)))
		}
	}
	return addresses, err
}

// isNotLocal reports whether a bind has failed because the machine lacks the address or its whole family.
func isNotLocal(err error) bool {
	return errors.Is(err, syscall.EADDRNOTAVAIL) || errors.Is(err, syscall.EAFNOSUPPORT)
}

// bindAll calls bind for each address, and skips those that are not local unless all are. Port 0 becomes the first bound port.
// After an error, the caller closes what bind has opened.
func bindAll(addresses []netip.AddrPort, bind func(netip.AddrPort) (boundPort uint16, err error)) error {
	var skipped []error
	port := addresses[0].Port()
	for _, address := range addresses {
		switch boundPort, err := bind(netip.AddrPortFrom(address.Addr(), port)); {
		case err == nil:
			port = boundPort
		case isNotLocal(err):
			skipped = append(skipped, err)
		default:
			return err
		}
	}
	if len(skipped) < len(addresses) {
		return nil
	}
	return errors.Join(skipped...)
}
