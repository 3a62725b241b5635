package udp

import (
	"fmt"
	"net/netip"
	"testing"
)

// methodGather puts a header of its own before each symbol, as for a viewer that shares its address.
const methodGather SendMethod = "gather"

// BenchmarkSend compares the ways to send bursts from a shared set of segments. On the path "loopback"
// the receiver never reads, so the kernel drops each message at its socket. The path "device", which needs
// root, costs what a physical device would, without its driver. See journal/zero-copy.md.
func BenchmarkSend(b *testing.B) {
	for _, path := range []string{"loopback", "device"} {
		for _, symbolCount := range []int{8, 24, 54} {
			for _, method := range []SendMethod{methodGather, MethodCopy, MethodSplice, MethodZeroCopy} {
				b.Run(fmt.Sprintf("path=%s/symbols=%d/method=%s", path, symbolCount, method), func(b *testing.B) {
					if path == "device" {
						enterDiscardNamespace(b)
						runSendBenchmark(b, discardAddress, symbolCount, method)
					} else {
						runSendBenchmark(b, openSocket(b, loopback, Options{GRO: true, ReceiveBufferSize: 1}).GetLocalAddress(), symbolCount, method)
					}
				})
			}
		}
	}
}

func runSendBenchmark(b *testing.B, destination netip.AddrPort, symbolCount int, method SendMethod) {
	const messagesPerFlush = 16
	isGathered := method == methodGather
	if isGathered {
		method = MethodCopy
	}
	sender := newSharedSender(b, netip.MustParseAddrPort("0.0.0.0:0"), method)
	for index := 0; b.Loop(); index++ {
		sender.Begin(destination, datagramLength)
		firstSymbol := index * 7919 % (len(sender.data)/datagramLength - symbolCount)
		burst := sender.data[firstSymbol*datagramLength:][:symbolCount*datagramLength]
		for ; isGathered && len(burst) > 0; burst = burst[datagramLength:] {
			clear(sender.Reserve(headerLength))
			sender.Append(burst[headerLength:datagramLength])
		}
		if !isGathered {
			sender.AppendShared(burst, sender.owner)
		}
		if index%messagesPerFlush == 0 {
			sender.Flush()
		}
	}
	if drops := sender.socket.GetStats().SendDrops; drops != 0 {
		b.Fatalf("the kernel refused %d datagrams", drops)
	}
	b.ReportMetric(float64(b.N*symbolCount*symbolLength*8)/float64(b.Elapsed().Nanoseconds()), "Gbit/s")
}
