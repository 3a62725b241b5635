package udp

import (
	"net/netip"
	"testing"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestCongestionMarkReachesTheReceiver(t *testing.T) {
	testutil.SkipWithoutIPv6(t)
	for _, test := range []struct{ source, destination string }{{"127.0.0.1", "127.0.0.1"}, {"::", "127.0.0.1"}, {"::", "::1"}} {
		receiver := openSocket(t, netip.AddrPortFrom(netip.IPv6Unspecified(), 0), Options{CongestionMarks: true, Timestamps: true})
		sender := openSocket(t, netip.AddrPortFrom(netip.MustParseAddr(test.source), 0), Options{}).NewSender()
		destination := netip.AddrPortFrom(netip.MustParseAddr(test.destination), receiver.GetLocalAddress().Port())
		for _, trafficClass := range []uint32{0, ecnCapable, ecnCongested} {
			expected := addSymbols(sender, destination, 3)
			sender.setTrafficClass(trafficClass)
			sender.Flush()
			if message := expectDatagrams(t, receiver, expected); message.IsMarked != (trafficClass == ecnCongested) {
				t.Errorf("%+v with traffic class %d: IsMarked is %t", test, trafficClass, message.IsMarked)
			}
		}
	}
}
