package tcptuning

import (
	"errors"
	"os"
	"strings"
)

const (
	mtuProbingPath, mtuProbeFloorPath = "/proc/sys/net/ipv4/tcp_mtu_probing", "/proc/sys/net/ipv4/tcp_mtu_probe_floor"
	// mtuProbeFloor is a segment size. Any outage looks like a smaller MTU, and would shrink segments to the kernel's 48 bytes.
	mtuProbeFloor = "1024"
)

// enableMTUProbing makes TCP send smaller packets where a path drops large ones without an ICMP message. It keeps an operator's own setting.
func enableMTUProbing() error {
	if mode, err := os.ReadFile(mtuProbingPath); err != nil || strings.TrimSpace(string(mode)) != "0" {
		return err
	}
	return errors.Join(os.WriteFile(mtuProbeFloorPath, []byte(mtuProbeFloor), 0), os.WriteFile(mtuProbingPath, []byte("1"), 0))
}
