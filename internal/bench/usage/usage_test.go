package usage

import (
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func TestCPUTimeAgreesWithGetrusage(t *testing.T) {
	// Getrusage has microsecond fields, each rounded down.
	const rounding = 2 * time.Microsecond
	before, beforeErr := GetCPUTime(os.Getpid())
	var resources syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &resources); err != nil {
		t.Fatal(err)
	}
	after, afterErr := GetCPUTime(os.Getpid())
	reference := time.Duration(resources.Utime.Nano() + resources.Stime.Nano())
	if beforeErr != nil || afterErr != nil || before <= 0 || before > reference+rounding || after < reference {
		t.Errorf("CPU times %v (%v) and %v (%v) do not enclose %v", before, beforeErr, after, afterErr, reference)
	}
}

func TestFootprintCountsSockets(t *testing.T) {
	before, _ := GetFootprint(os.Getpid())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	after, err := GetFootprint(os.Getpid())
	if err != nil || after.SocketCount != before.SocketCount+1 || after.ProportionalBytes == 0 {
		t.Errorf("footprint = %+v after %+v, error = %v", after, before, err)
	}
}
