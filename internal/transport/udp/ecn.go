package udp

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The ECN field is the two lowest bits of the traffic class (RFC 3168). ecnCapable is the code point of classic ECN.
const ecnMask, ecnCapable, ecnCongested = 0b11, 0b10, 0b11

// SetECNCapable lets routers mark the current message instead of dropping it. It replaces SetSource.
func (s *Sender) SetECNCapable() { s.setTrafficClass(ecnCapable) }

func (s *Sender) setTrafficClass(value uint32) {
	slot := s.getCurrentSlot()
	control := &slot.source
	control.Level, control.Type = unix.SOL_IPV6, unix.IPV6_TCLASS
	if slot.destination.decodeAddress().Addr().Is4() {
		control.Level, control.Type = unix.SOL_IP, unix.IP_TOS
	}
	binary.NativeEndian.PutUint32(control.info[:], value)
	control.SetLen(unix.CmsgLen(int(unsafe.Sizeof(value))))
}
