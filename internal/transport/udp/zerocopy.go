package udp

import (
	"errors"
	"fmt"
	"math/bits"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SendMethod is how a Sender passes the bytes of Pages to the kernel. journal/zero-copy.md compares them.
type SendMethod string

// The send methods.
const (
	// MethodAuto is MethodZeroCopy while the device takes the pages, and MethodSplice while the kernel copies them.
	// MethodCopy takes the place of MethodSplice on a kernel without it.
	MethodAuto SendMethod = "auto"
	// MethodZeroCopy is sendmmsg with MSG_ZEROCOPY. It is the cheapest on a physical
	// device, and the most expensive where the receiver is on the same machine.
	MethodZeroCopy SendMethod = "zerocopy"
	// MethodSplice moves references to the pages through a pipe, which no device turns into a copy. It needs Linux 6.5.
	MethodSplice SendMethod = "splice"
	// MethodCopy is plain sendmmsg.
	MethodCopy SendMethod = "copy"
)

const (
	// minZeroCopyLength is the message length from which references to pages cost less than a copy.
	minZeroCopyLength = 12 << 10
	// maxFragmentCount is the kernel's MAX_SKB_FRAGS, at least. Each page of a message is one fragment.
	maxFragmentCount = 17
	// maxTailLength is the size of the buffers into which the kernel copies what follows the pages.
	maxTailLength = 32 << 10
	pipeSize      = 1 << 20
	// MethodAuto decides after trialMessageCount completions, and tries MethodZeroCopy
	// again after retrialMessageCount messages, because the viewers' routes may have changed.
	trialMessageCount, retrialMessageCount = 32, 1 << 18
)

var (
	pageSize  = os.Getpagesize()
	pageShift = bits.TrailingZeros(uint(pageSize))
)

// supportsSplice is false where splice passes each page to the socket by itself. That costs more than one copy
// of the message, and an IPv6 socket then ends the message after its first page.
var supportsSplice = func() bool {
	var system unix.Utsname
	return unix.Uname(&system) == nil && isSpliceSupported(unix.ByteSliceToString(system.Release[:]))
}()

var errSpliceUnsupported = errors.New("splice to a UDP socket needs Linux 6.5")

func isSpliceSupported(kernelRelease string) bool {
	var major, minor int
	_, err := fmt.Sscanf(kernelRelease, "%d.%d", &major, &minor)
	return err == nil && (major > 6 || major == 6 && minor >= 5)
}

// zeroCopyState is the part of a Sender that sends without a copy.
type zeroCopyState struct {
	isAutomatic bool
	// pipe holds the descriptors for reading and for writing.
	pipe        [2]int
	pipedLength int
	vectors     []unix.Iovec
	discarded   [4096]byte
	// messageCount is the number of messages since MethodAuto left MethodZeroCopy.
	messageCount int
}

// SetMethod selects how the Sender sends Pages; the default is MethodCopy. It may be called once,
// and the caller must then call Close. The socket needs Options.SendErrors, and nothing else may
// send on it, because a spliced message takes several system calls.
func (s *Sender) SetMethod(method SendMethod) error {
	if method == MethodCopy {
		return nil
	}
	if method == MethodSplice && !supportsSplice {
		return errSpliceUnsupported
	}
	state := &zeroCopyState{isAutomatic: method == MethodAuto, vectors: make([]unix.Iovec, 0, pipeSize/pageSize)}
	if method != MethodSplice {
		if err := unix.SetsockoptInt(s.socket.descriptor, unix.SOL_SOCKET, unix.SO_ZEROCOPY, 1); err != nil {
			return fmt.Errorf("set SO_ZEROCOPY: %w", err)
		}
		method = MethodZeroCopy
	}
	if err := unix.Pipe2(state.pipe[:], unix.O_NONBLOCK|unix.O_CLOEXEC); err != nil {
		return os.NewSyscallError("pipe2", err)
	}
	s.zeroCopy = state
	if _, err := unix.FcntlInt(uintptr(state.pipe[0]), unix.F_SETPIPE_SZ, pipeSize); err != nil {
		return errors.Join(fmt.Errorf("set the pipe size to %d bytes: %w", pipeSize, err), s.Close())
	}
	s.method = method
	return nil
}

// GetMethod returns the method in use, which is never MethodAuto.
func (s *Sender) GetMethod() SendMethod { return s.method }

// Close releases what SetMethod acquired.
func (s *Sender) Close() error {
	state := s.zeroCopy
	if state == nil {
		return nil
	}
	s.zeroCopy, s.method = nil, MethodCopy
	return errors.Join(unix.Close(state.pipe[0]), unix.Close(state.pipe[1]))
}

// AppendShared is like Append. If owner is the *Pages that holds data, the Sender keeps it
// reachable, and may send data without a copy. That requires a message that begins with such data.
func (s *Sender) AppendShared(data []byte, owner any) {
	pages, _ := owner.(*Pages)
	slot := s.getCurrentSlot()
	if pages != nil && (len(s.owners) == 0 || s.owners[len(s.owners)-1] != pages) {
		s.owners = append(s.owners, pages)
	}
	if pages == nil || slot.length > slot.sharedLength {
		s.Append(data)
		return
	}
	if last := len(s.vectors) - 1; slot.length > 0 && getAddress(s.vectors[last].Base)+uintptr(s.vectors[last].Len) == getAddress(&data[0]) {
		// Adjacent slices share a fragment.
		slot.fragmentCount -= countPages(s.vectors[last])
		s.vectors[last].SetLen(int(s.vectors[last].Len) + len(data))
		slot.length += len(data)
	} else {
		s.Append(data)
		slot.sharedVectorCount++
	}
	slot.fragmentCount, slot.sharedLength = slot.fragmentCount+countPages(s.vectors[len(s.vectors)-1]), slot.length
}

func getAddress(pointer *byte) uintptr { return uintptr(unsafe.Pointer(pointer)) }

func countPages(vector unix.Iovec) int {
	return (int(getAddress(vector.Base))&(pageSize-1) + int(vector.Len) + pageSize - 1) >> pageShift
}

// countFragments includes the copied tail. Rarely that takes one more, and the splice then fails.
func (s *sendSlot) countFragments() int {
	return s.fragmentCount + min((s.length-s.sharedLength+pageSize-1)>>pageShift, 2)
}

// limitFragments makes the pages that the current message has too many a part of its copied tail. Repair symbols cause those.
func (s *Sender) limitFragments() {
	if len(s.slots) == 0 || s.method == MethodCopy {
		return
	}
	for slot := s.getCurrentSlot(); slot.countFragments() > maxFragmentCount; {
		index := slot.firstVector + slot.sharedVectorCount - 1
		data, pageCount := unsafe.Slice(s.vectors[index].Base, s.vectors[index].Len), countPages(s.vectors[index])
		removedCount, keptLength := min(slot.fragmentCount-(maxFragmentCount-2), pageCount), 0
		if removedCount < pageCount {
			keptLength = (pageCount-removedCount)<<pageShift - int(getAddress(&data[0]))&(pageSize-1)
			s.vectors = slices.Replace(s.vectors, index, index+1, makeVector(data[:keptLength]), makeVector(data[keptLength:]))
		} else {
			slot.sharedVectorCount--
		}
		slot.fragmentCount, slot.sharedLength = slot.fragmentCount-removedCount, slot.sharedLength-len(data)+keptLength
	}
}

// chooseMethod returns the method for one complete message.
func (s *Sender) chooseMethod(slot *sendSlot) SendMethod {
	tailLength := slot.length - slot.sharedLength
	switch {
	case s.method == MethodCopy || slot.sharedLength < minZeroCopyLength:
		return MethodCopy
	case tailLength == 0:
		return s.method
	case supportsSplice && tailLength <= min(maxTailLength, slot.sharedLength):
		return MethodSplice
	default:
		return MethodCopy
	}
}

// adaptMethod implements MethodAuto.
func (s *Sender) adaptMethod() {
	state, queue := s.zeroCopy, s.errorQueue
	switch {
	case state == nil || !state.isAutomatic:
		return
	case s.method == MethodZeroCopy && queue.completedCount >= trialMessageCount:
		// A copy after MSG_ZEROCOPY loses about ten times what a message without one gains.
		if 10*queue.copiedCount > queue.completedCount {
			s.method, state.messageCount = MethodCopy, 0
			if supportsSplice {
				s.method = MethodSplice
			}
		}
	case s.method != MethodZeroCopy && state.messageCount >= retrialMessageCount:
		s.method = MethodZeroCopy
	default:
		return
	}
	queue.completedCount, queue.copiedCount = 0, 0
}

// spliceMessages sends messages from firstIndex, and returns their number. It stops at a
// message that fails, and marks that one for MethodCopy, whose error tells the causes apart.
func (s *Sender) spliceMessages(firstIndex, endIndex int) int {
	s.socket.closeMutex.RLock()
	defer s.socket.closeMutex.RUnlock()
	state := s.zeroCopy
	for index := firstIndex; index < endIndex; index++ {
		if state.pipedLength == 0 {
			s.fillPipe(index, endIndex)
		}
		slot := &s.slots[index]
		laterLength := state.pipedLength - slot.sharedLength
		if laterLength < 0 || !s.spliceMessage(index) {
			// A message that stayed open would take the next one to its destination.
			_ = unix.SetsockoptInt(s.socket.descriptor, unix.SOL_UDP, unix.UDP_CORK, 0) // It fails only after Close.
			state.discardUntil(max(laterLength, 0))
			slot.method = MethodCopy
			return index - firstIndex
		}
	}
	return endIndex - firstIndex
}

// fillPipe puts the pages of as many messages into the empty pipe as fit.
func (s *Sender) fillPipe(firstIndex, endIndex int) {
	state := s.zeroCopy
	vectors, freeCount := state.vectors[:0], cap(state.vectors)
	for index := firstIndex; index < endIndex && s.slots[index].fragmentCount <= freeCount; index++ {
		vectors = append(vectors, s.getVectors(index)[:s.slots[index].sharedVectorCount]...)
		freeCount -= s.slots[index].fragmentCount
	}
	length, _, errno := unix.RawSyscall6(unix.SYS_VMSPLICE, uintptr(state.pipe[1]),
		uintptr(unsafe.Pointer(&vectors[0])), uintptr(len(vectors)), unix.SPLICE_F_NONBLOCK, 0, 0)
	if errno == 0 {
		state.pipedLength = int(length)
	}
}

// spliceMessage opens a message with its destination and MSG_MORE, and adds its pages from the pipe and its copied tail.
func (s *Sender) spliceMessage(index int) bool {
	slot, descriptor := &s.slots[index], uintptr(s.socket.descriptor)
	header := s.headers[index].Msghdr
	header.SetIovlen(0)
	if _, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&header)), unix.MSG_MORE); errno != 0 {
		return false
	}
	tail, flags := s.getVectors(index)[slot.sharedVectorCount:], unix.SPLICE_F_NONBLOCK
	if len(tail) > 0 {
		flags |= unix.SPLICE_F_MORE
	}
	// A signal shortens the transfer.
	for remaining := uintptr(slot.sharedLength); remaining > 0; {
		length, _, errno := unix.RawSyscall6(unix.SYS_SPLICE, uintptr(s.zeroCopy.pipe[0]), 0, descriptor, 0, remaining, uintptr(flags))
		if errno != 0 || length == 0 {
			return false
		}
		remaining -= length
		s.zeroCopy.pipedLength -= int(length)
	}
	if len(tail) == 0 {
		return true
	}
	header = unix.Msghdr{Iov: &tail[0]}
	header.SetIovlen(len(tail))
	_, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&header)), 0)
	return errno == 0
}

// discardUntil reads from the pipe until it holds remainingLength bytes.
func (z *zeroCopyState) discardUntil(remainingLength int) {
	for z.pipedLength > remainingLength {
		length, err := unix.Read(z.pipe[0], z.discarded[:min(z.pipedLength-remainingLength, len(z.discarded))])
		if err != nil {
			panic(fmt.Errorf("read from a pipe that holds %d bytes: %w", z.pipedLength, err))
		}
		z.pipedLength -= length
	}
}
