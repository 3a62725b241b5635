package udp

import (
	"fmt"
	"net/netip"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// BenchmarkSend compares ways to send symbols from a shared set of segments to
// many viewers. The receivers never read, so the kernel drops each message at
// their sockets. See journal/udp-system-calls.md.
func BenchmarkSend(b *testing.B) {
	for _, symbolCount := range []int{1, 8, 16, 52} {
		for _, method := range []string{"gather", "copy", "gather-scheduled"} {
			b.Run(fmt.Sprintf("symbols=%d/method=%s", symbolCount, method), func(b *testing.B) {
				runSendBenchmark(b, symbolCount, method)
			})
		}
	}
}

func runSendBenchmark(b *testing.B, symbolCount int, method string) {
	const (
		// One sequence number of five renditions, with repair symbols.
		sharedLength     = 5 << 20
		messagesPerFlush = 16
	)
	shared := make([]byte, sharedLength)
	for index := range shared {
		shared[index] = byte(index)
	}
	destinations := make([]netip.AddrPort, 256)
	for index := range destinations {
		destinations[index] = openSocket(b, loopback, Options{GRO: true, ReceiveBufferSize: 1}).GetLocalAddress()
	}
	socket := openSocket(b, loopback, Options{})
	sender := socket.NewSender()
	if method == "gather-scheduled" {
		sender.transfer = func(trap uintptr, headers []messageHeader) (int, unix.Errno) {
			count, _, errno := unix.Syscall6(trap, uintptr(socket.descriptor),
				uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), 0, 0, 0)
			return int(count), errno
		}
	}
	isCopied := method == "copy"
	var header [headerLength]byte
	for index := 0; b.Loop(); index++ {
		sender.Begin(destinations[index%len(destinations)], headerLength+symbolLength)
		firstSymbol := index * 7919 % (sharedLength/symbolLength - symbolCount)
		for symbolIndex := range symbolCount {
			copy(sender.Reserve(headerLength), header[:])
			symbol := shared[(firstSymbol+symbolIndex)*symbolLength:][:symbolLength]
			if isCopied {
				copy(sender.Reserve(symbolLength), symbol)
			} else {
				sender.Append(symbol)
			}
		}
		if index%messagesPerFlush == 0 {
			sender.Flush()
		}
	}
	if drops := socket.GetStats().SendDrops; drops != 0 {
		b.Fatalf("the kernel refused %d datagrams", drops)
	}
	b.ReportMetric(float64(b.N*symbolCount*symbolLength*8)/float64(b.Elapsed().Nanoseconds()), "Gbit/s")
}
