package pull

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptrace"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

const idleTimeout, pingTimeout = time.Minute, 2 * time.Second

var (
	// internalPrefixes are "this network", the shared space of carriers and clouds, and local NAT64, which netip takes for global.
	internalPrefixes = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("64:ff9b:1::/48")}
	nat64Prefix      = netip.MustParsePrefix("64:ff9b::/96")
)

// isInternalAddress reports whether address is loopback, private, link-local, or otherwise no host of the Internet.
func isInternalAddress(address netip.Addr) bool {
	if address = address.Unmap().WithZone(""); nat64Prefix.Contains(address) {
		address, _ = netip.AddrFromSlice(address.AsSlice()[net.IPv6len-net.IPv4len:])
	}
	return !address.IsGlobalUnicast() || address.IsPrivate() || slices.ContainsFunc(internalPrefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// publicFlagKey maps to the *atomic.Bool of a request and its redirects. That is set once a public server has named the URL or has answered.
type publicFlagKey struct{}

// guardedTransport sends no request that a public server has caused to an internal address.
type guardedTransport struct {
	// restricted checks each address when it connects, so that a name cannot resolve to another one afterwards. It shares no connection with open.
	open, restricted *http.Transport
	isInternal       func(netip.Addr) bool
}

// NewClient returns a client that keeps a connection for each track, and the cookies with which a CDN continues a token.
func NewClient() *http.Client { return newClient(isInternalAddress) }

func newClient(isInternal func(netip.Addr) bool) *http.Client {
	newTransport := func(dialer *net.Dialer) *http.Transport {
		return &http.Transport{
			DialContext: dialer.DialContext, MaxIdleConnsPerHost: 2 * maxTrackCount, IdleConnTimeout: idleTimeout, ForceAttemptHTTP2: true,
			// A cancelled request leaves its HTTP/2 connection in use, so only a ping ends one that has fallen silent.
			HTTP2: &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout},
		}
	}
	t := &guardedTransport{open: newTransport(&net.Dialer{}), isInternal: isInternal}
	t.open.Proxy = http.ProxyFromEnvironment
	t.restricted = newTransport(&net.Dialer{Control: func(_, address string, _ syscall.RawConn) error {
		parsed, _ := netip.ParseAddrPort(address) // The zero value is internal.
		return t.refuseInternal(parsed.Addr())
	}})
	jar, _ := cookiejar.New(nil) // It returns no error.
	return &http.Client{Transport: t, Jar: jar}
}

func (t *guardedTransport) refuseInternal(addresses ...netip.Addr) error {
	if index := slices.IndexFunc(addresses, t.isInternal); index >= 0 {
		return fmt.Errorf("a URL from a public server must not have a loopback, private or link-local address, got %v", addresses[index])
	}
	return nil
}

func (t *guardedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	isPublic, hasFlag := request.Context().Value(publicFlagKey{}).(*atomic.Bool)
	if !hasFlag {
		isPublic = new(atomic.Bool)
	}
	if proxy, err := t.open.Proxy(request); proxy != nil || err != nil {
		return t.sendToProxy(request, isPublic)
	} else if isPublic.Load() {
		return t.restricted.RoundTrip(request)
	}
	return t.open.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if remote, err := netip.ParseAddrPort(info.Conn.RemoteAddr().String()); err != nil || !t.isInternal(remote.Addr()) {
			isPublic.Store(true)
		}
	}})))
}

// sendToProxy goes by this machine's resolver, because the proxy does not say where it connects. A name that only the proxy resolves counts as public.
func (t *guardedTransport) sendToProxy(request *http.Request, isPublic *atomic.Bool) (*http.Response, error) {
	const lookupTimeout = 200 * time.Millisecond
	ctx, cancel := context.WithTimeout(request.Context(), lookupTimeout)
	defer cancel()
	addresses, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", request.URL.Hostname())
	if err := t.refuseInternal(addresses...); err != nil && isPublic.Load() {
		return nil, err
	}
	if len(addresses) == 0 || slices.ContainsFunc(addresses, func(address netip.Addr) bool { return !t.isInternal(address) }) {
		isPublic.Store(true)
	}
	return t.open.RoundTrip(request)
}

// CloseIdleConnections is for http.Client.
func (t *guardedTransport) CloseIdleConnections() {
	t.open.CloseIdleConnections()
	t.restricted.CloseIdleConnections()
}
