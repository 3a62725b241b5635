package udp

import (
	"net"
	"runtime"
	"testing"
	"time"
)

// BenchmarkArrival measures the cost to the sender of one small datagram whose
// receiver sleeps and polls, for a Socket and for a socket in Go's poller. The
// sender has its own thread, so run it with -cpu 2 or more. See journal/udp-system-calls.md.
func BenchmarkArrival(b *testing.B) {
	b.Run("receiver=udp.Socket", func(b *testing.B) {
		socket := openSocket(b, loopback, Options{})
		receiver := socket.NewReceiver(1024, 128)
		runArrivalBenchmark(b, net.UDPAddrFromAddrPort(socket.GetLocalAddress()), func() { _, _ = receiver.Poll() })
	})
	b.Run("receiver=net.UDPConn", func(b *testing.B) {
		connection, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(loopback))
		if err != nil {
			b.Fatal(err)
		}
		defer connection.Close()
		raw, err := connection.SyscallConn()
		if err != nil {
			b.Fatal(err)
		}
		_ = raw.Control(func(descriptor uintptr) {
			receiver := (&Socket{descriptor: int(descriptor)}).NewReceiver(1024, 128)
			runArrivalBenchmark(b, connection.LocalAddr().(*net.UDPAddr), func() { _, _ = receiver.Poll() })
		})
	})
}

func runArrivalBenchmark(b *testing.B, destination *net.UDPAddr, poll func()) {
	source, datagram := openSocket(b, loopback, Options{}), make([]byte, 100)
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-stop:
				return
			case <-time.After(time.Millisecond):
				poll()
			}
		}
	}()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for address := destination.AddrPort(); b.Loop(); {
		source.Send(address, datagram)
	}
	close(stop)
	<-stopped
}
