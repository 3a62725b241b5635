package takeover

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"github.com/bolero-sports/spillway/internal/node/secrets"
	"github.com/bolero-sports/spillway/internal/system/rawsocket"
	"github.com/bolero-sports/spillway/internal/transport/dualstack"
)

// A datagram is its type, a payload, and a tag that authenticates both.
const (
	datagramLease       byte = 1
	datagramConnections byte = 2
	datagramOpening     byte = 3
	// datagramEndedConnections has records of one address, without sequence numbers. Earlier releases ignore it.
	datagramEndedConnections byte = 4

	tagLength = 16
	// tagLabel separates this use of a ticket key from the others.
	tagLabel          = "spillway takeover\x00"
	maxDatagramLength = 1232
	// datagramOverhead is the headers of IPv6 and UDP.
	datagramOverhead = 48
	// networkControlClass is DSCP CS6, with which switches pass a renewal before the viewers' traffic.
	networkControlClass = 0xc0
	// socketBufferSize also holds the datagrams that wait for the ARP replies of dead peers.
	socketBufferSize = 8 << 20
	// A peer's name is resolved again after lookupLifetime, or after lookupRetryInterval if that has failed.
	lookupLifetime, lookupRetryInterval = 30 * time.Second, time.Second
)

// transport exchanges datagrams with other agents, on the UDP port of each node's address.
type transport struct {
	socket  *net.UDPConn
	getKeys func() secrets.Keys
	// sentLength is the result of Agent.TakeSentLength.
	sentLength atomic.Int64

	mutex   sync.Mutex
	lookups map[string]*lookup
}

type lookup struct {
	address netip.AddrPort
	expiry  time.Time
}

func openTransport(ctx context.Context, listenAddress string, getKeys func() secrets.Keys) (*transport, error) {
	addresses, err := dualstack.Resolve(ctx, listenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen_address: %w", err)
	}
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addresses[0]))
	if err != nil {
		return nil, fmt.Errorf("listen for the leases of service addresses: %w", err)
	}
	// The socket works without these options, and only that of its own family applies.
	_, _ = socket.SetReadBuffer(socketBufferSize), socket.SetWriteBuffer(socketBufferSize)
	_, _ = ipv4.NewConn(socket).SetTOS(networkControlClass), ipv6.NewConn(socket).SetTrafficClass(networkControlClass)
	return &transport{socket: socket, getKeys: getKeys, lookups: map[string]*lookup{}}, nil
}

func computeTag(key, data []byte) []byte {
	hash := hmac.New(sha256.New, key)
	hash.Write([]byte(tagLabel))
	hash.Write(data)
	return hash.Sum(nil)[:tagLength]
}

// sendDatagram ignores errors, because the protocol tolerates loss.
func (t *transport) sendDatagram(datagramType byte, payload []byte, destinations ...netip.AddrPort) {
	data := append([]byte{datagramType}, payload...)
	data = append(data, computeTag(t.getKeys()[0], data)...)
	t.sentLength.Add(int64(len(destinations) * (datagramOverhead + len(data))))
	for _, destination := range destinations {
		rawsocket.TrySend(t.socket, data, destination)
	}
}

// receiveDatagrams calls handle for each authentic datagram, until the socket is closed. handle must not keep payload.
func (t *transport) receiveDatagrams(handle func(datagramType byte, payload []byte, source netip.AddrPort)) {
	for reader, buffer := rawsocket.NewReader(t.socket), make([]byte, maxDatagramLength); ; {
		message, err := reader.ReadMessage(buffer, nil)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if message.Length <= tagLength {
			continue
		}
		data, tag := buffer[:message.Length-tagLength], buffer[message.Length-tagLength:message.Length]
		if slices.ContainsFunc(t.getKeys(), func(key []byte) bool { return hmac.Equal(tag, computeTag(key, data)) }) {
			handle(data[0], data[1:], message.Source)
		}
	}
}

// findAddress returns the latest result for hostAndPort, which is invalid before the first. It never waits for DNS.
func (t *transport) findAddress(ctx context.Context, hostAndPort string) netip.AddrPort {
	if address, err := netip.ParseAddrPort(hostAndPort); err == nil || hostAndPort == "" {
		return address
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	cached := cmp.Or(t.lookups[hostAndPort], &lookup{})
	if t.lookups[hostAndPort] = cached; time.Now().After(cached.expiry) {
		cached.expiry = time.Now().Add(lookupLifetime)
		maps.DeleteFunc(t.lookups, func(_ string, other *lookup) bool { return time.Since(other.expiry) > lookupLifetime })
		go t.refreshLookup(ctx, hostAndPort, cached)
	}
	return cached.address
}

func (t *transport) refreshLookup(ctx context.Context, hostAndPort string, cached *lookup) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	addresses, err := dualstack.Resolve(ctx, hostAndPort)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil {
		cached.expiry = time.Now().Add(lookupRetryInterval)
	} else {
		cached.address = addresses[0]
	}
}
