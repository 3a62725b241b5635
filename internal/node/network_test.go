package node

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/testutil"
)

func TestUnavailableCongestionControlNamesTheRemedy(t *testing.T) {
	if err := checkCongestionControl("reno"); err != nil {
		t.Errorf("expected reno to be available, got %v", err)
	}
	if err := checkCongestionControl("absent"); err == nil || !strings.Contains(err.Error(), "net.ipv4.tcp_allowed_congestion_control") {
		t.Errorf("expected an error that names the sysctl, got %v", err)
	}
}

func TestSocketOptionsReplaceCongestionControlWithBBR(t *testing.T) {
	if allowed, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_allowed_congestion_control"); !slices.Contains(strings.Fields(string(allowed)), "bbr") {
		testutil.SkipOutsideCI(t, fmt.Sprintf("net.ipv4.tcp_allowed_congestion_control is %q, which lacks bbr", allowed))
	}
	var algorithm string
	var setErr, getErr error
	listenConfig := net.ListenConfig{Control: func(network, address string, connection syscall.RawConn) error {
		// The system's default may be BBR already.
		resetErr := connection.Control(func(descriptor uintptr) {
			setErr = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		})
		return errors.Join(resetErr, setSocketOptions(network, address, connection), connection.Control(func(descriptor uintptr) {
			algorithm, getErr = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		}))
	}}
	listenConfig.SetMultipathTCP(false)
	listener, err := listenConfig.Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err := errors.Join(err, setErr, getErr); err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if algorithm != "bbr" {
		t.Errorf("TCP_CONGESTION is %q, expected bbr", algorithm)
	}
}
