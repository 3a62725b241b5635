package client

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"slices"

	"github.com/bolero-sports/spillway/internal/protocol/auth"
	"github.com/bolero-sports/spillway/internal/transport/tunnel"
)

// findBoundFamily returns "4" or "6" if all client prefixes of token are of that IP version, and otherwise "".
// Servers would deny a dual-stack viewer that used the other version.
func findBoundFamily(token string) (family string) {
	credential, err := auth.ParseCredential(token)
	if err != nil {
		return ""
	}
	limits, _ := credential.GetLimits() // Steering denies a malformed claim.
	for _, prefix := range limits.ClientPrefixes {
		if family != "" && family != getFamily(prefix.Addr()) {
			return ""
		}
		family = getFamily(prefix.Addr())
	}
	return family
}

func getFamily(address netip.Addr) string {
	if address.Is4() {
		return "4"
	}
	return "6"
}

// preferFamily returns those of addresses that have family, or all if none has.
func preferFamily(addresses []netip.AddrPort, family string) []netip.AddrPort {
	if preferred := slices.DeleteFunc(slices.Clone(addresses), func(a netip.AddrPort) bool { return getFamily(a.Addr()) != family }); len(preferred) > 0 {
		return preferred
	}
	return addresses
}

// newTunnelClient dials with the bound family of the token first.
func newTunnelClient(options *Options) *http.Client {
	tlsConfig := options.TLSConfig
	if options.LoadTLSConfig != nil {
		if loaded, err := options.LoadTLSConfig(); err == nil {
			tlsConfig = loaded
		} else {
			options.Logger.Warn("LoadTLSConfig failed, so the tunnel uses TLSConfig", "error", err)
		}
	}
	httpClient := tunnel.NewClient(tlsConfig)
	family := findBoundFamily(options.Token)
	httpClient.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if target, _ := ctx.Value(dialTargetKey{}).(dialTarget); target.hostPort == address { // A proxy has another address.
			address = target.address.String()
		} else if family != "" {
			if connection, err := new(net.Dialer).DialContext(ctx, network+family, address); err == nil {
				return connection, nil
			}
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	return httpClient
}
