package udp

import (
	"net/netip"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Limits of one message. The kernel refuses a longer message, and Sender panics on more slices.
const (
	// MaxMessageLength is the largest UDP payload over IPv4.
	MaxMessageLength = 65507
	// MaxSegmentCount is the GSO limit of Linux before 6.9.
	MaxSegmentCount = 64
	// MaxSliceCount allows a header, a payload and a trailer in each datagram.
	MaxSliceCount = 3 * MaxSegmentCount
)

// Capacities of a batch. Beyond a few messages per call, sendmmsg gains nothing.
const (
	sendBatchSize  = 64
	vectorCapacity = 8 * MaxSliceCount
	scratchLength  = MaxMessageLength + 32<<10
)

// Sender collects messages and sends them in batches. It is not safe for
// concurrent use, but a Socket may have several.
//
// A message is built by Begin, followed by any sequence of Reserve, Append and AppendShared.
type Sender struct {
	socket   *Socket
	transfer func(trap uintptr, headers []messageHeader, flags int) (int, unix.Errno)
	headers  []messageHeader
	slots    []sendSlot
	vectors  []unix.Iovec
	scratch  []byte
	// isScratchLast is true when the current message ends with the end of scratch.
	isScratchLast bool
	// fallback sends the datagrams of segmented messages one by one where GSO fails.
	fallback   *Sender
	isFallback bool
	// errorQueue is nil without Options.SendErrors.
	errorQueue *errorQueue

	method   SendMethod
	zeroCopy *zeroCopyState
	// owners keeps the batch's Pages mapped.
	owners []*Pages
}

type sendSlot struct {
	// The kernel reads control and source as one buffer.
	control     segmentControl
	source      sourceControl
	destination socketAddress
	firstVector int
	length      int
	// The first sharedVectorCount slices are in Pages, and have sharedLength bytes in fragmentCount pages.
	sharedVectorCount, sharedLength, fragmentCount int
	method                                         SendMethod
	isRepeated                                     bool
}

// segmentControl is the UDP_SEGMENT control message.
type segmentControl struct {
	unix.Cmsghdr
	segmentSize uint16
}

// NewSender returns an empty batch.
func (s *Socket) NewSender() *Sender {
	sender := &Sender{
		socket:   s,
		transfer: s.transferMessages,
		headers:  make([]messageHeader, sendBatchSize),
		slots:    make([]sendSlot, 0, sendBatchSize),
		vectors:  make([]unix.Iovec, 0, vectorCapacity),
		scratch:  make([]byte, 0, scratchLength),
		method:   MethodCopy,
	}
	if s.hasErrorQueue {
		sender.errorQueue = new(errorQueue)
	}
	return sender
}

// Begin starts a message, after flushing the batch if it is full. The kernel
// cuts the message into datagrams of segmentSize bytes, of which the last may be
// shorter. A segmentSize of 0 sends one datagram.
func (s *Sender) Begin(destination netip.AddrPort, segmentSize int) {
	s.limitFragments()
	if len(s.slots) == sendBatchSize || len(s.vectors)+MaxSliceCount > vectorCapacity ||
		len(s.scratch)+MaxMessageLength > scratchLength {
		s.Flush()
	}
	index := len(s.slots)
	s.slots = append(s.slots, sendSlot{firstVector: len(s.vectors)})
	slot := &s.slots[index]
	slot.control.segmentSize = uint16(segmentSize)
	s.headers[index] = messageHeader{Msghdr: unix.Msghdr{
		Name:    &slot.destination[0],
		Namelen: slot.destination.encodeAddress(destination, s.socket.localAddress.Addr().Is6()),
	}}
	s.isScratchLast = false
}

// Append adds data to the current message. data must not change until Flush returns.
func (s *Sender) Append(data []byte) {
	s.vectors = s.vectors[:len(s.vectors)+1]
	s.vectors[len(s.vectors)-1] = makeVector(data)
	s.getCurrentSlot().length += len(data)
	s.isScratchLast = false
}

// Reserve adds length bytes of scratch space to the current message. The caller
// must overwrite all of them before the next call to Begin, Add or Flush.
// Consecutive reservations count as one slice.
func (s *Sender) Reserve(length int) []byte {
	start := len(s.scratch)
	s.scratch = s.scratch[:start+length]
	space := s.scratch[start : start+length : start+length]
	if s.isScratchLast {
		vector := &s.vectors[len(s.vectors)-1]
		vector.SetLen(int(vector.Len) + length)
		s.getCurrentSlot().length += length
	} else {
		s.Append(space)
		s.isScratchLast = length > 0
	}
	return space
}

// Add copies datagram into a message of its own.
func (s *Sender) Add(destination netip.AddrPort, datagram []byte) {
	s.Begin(destination, 0)
	copy(s.Reserve(len(datagram)), datagram)
}

// AddSegment is like Add, but extends the current message where the kernel can cut datagram from it.
// All messages of the batch must come from AddSegment, with the same destination.
func (s *Sender) AddSegment(destination netip.AddrPort, datagram []byte) {
	if len(s.slots) == 0 || !s.getCurrentSlot().canAppendSegment(len(datagram)) {
		s.Begin(destination, len(datagram))
	}
	copy(s.Reserve(len(datagram)), datagram)
}

func (s *sendSlot) canAppendSegment(length int) bool {
	segmentSize := int(s.control.segmentSize)
	return length <= segmentSize && s.length%segmentSize == 0 && s.length+length <= min(MaxMessageLength, MaxSegmentCount*segmentSize)
}

// AddReply is like Add to the sender of request, from the address at which request arrived. See Options.LocalAddresses.
func (s *Sender) AddReply(request *Message, datagram []byte) {
	s.Add(request.From, datagram)
	s.SetSource(request.To)
}

// SetSource makes the current message leave from a local address, unless that is the zero value.
func (s *Sender) SetSource(address netip.Addr) {
	if address.IsValid() {
		s.getCurrentSlot().source.encodeSource(address, s.socket.localAddress.Addr().Is6())
	}
}

func (s *Sender) getCurrentSlot() *sendSlot { return &s.slots[len(s.slots)-1] }

// Flush sends the batch and never blocks. A message that the kernel refuses is
// counted in Stats.SendDrops, and the remaining messages are still sent.
func (s *Sender) Flush() {
	s.limitFragments()
	for index := range s.slots {
		s.completeHeader(index)
	}
	for index := 0; index < len(s.slots); {
		index += s.sendFrom(index)
	}
	if s.zeroCopy != nil {
		s.zeroCopy.messageCount += len(s.slots)
		s.zeroCopy.discardUntil(0) // The pipe is not empty if GSO was turned off in the middle of the batch.
	}
	clear(s.vectors) // releases the callers' slices
	clear(s.owners)
	s.slots, s.vectors, s.scratch, s.owners = s.slots[:0], s.vectors[:0], s.scratch[:0], s.owners[:0]
	if s.errorQueue != nil {
		s.errorQueue.drainEntries(s.socket)
		s.adaptMethod()
	}
}

func (s *Sender) completeHeader(index int) {
	slot, header, vectors := &s.slots[index], &s.headers[index], s.getVectors(index)
	header.Iov = unsafe.SliceData(vectors)
	header.SetIovlen(len(vectors))
	if slot.countDatagrams() > 1 {
		slot.control.Level, slot.control.Type = unix.SOL_UDP, unix.UDP_SEGMENT
		slot.control.SetLen(unix.CmsgLen(int(unsafe.Sizeof(slot.control.segmentSize))))
		header.Control = (*byte)(unsafe.Pointer(&slot.control))
		header.SetControllen(int(unsafe.Sizeof(slot.control)) + int(slot.source.Len))
	} else if slot.source.Len > 0 {
		header.Control = (*byte)(unsafe.Pointer(&slot.source))
		header.SetControllen(int(slot.source.Len))
	}
	slot.method = s.chooseMethod(slot)
}

func (s *Sender) getVectors(index int) []unix.Iovec {
	if index+1 < len(s.slots) {
		return s.vectors[s.slots[index].firstVector:s.slots[index+1].firstVector]
	}
	return s.vectors[s.slots[index].firstVector:]
}

func (s *sendSlot) countDatagrams() int {
	segmentSize := int(s.control.segmentSize)
	if segmentSize == 0 || s.length <= segmentSize {
		return 1
	}
	return (s.length + segmentSize - 1) / segmentSize
}

// sendFrom sends the messages from index that have the same method, and returns how many were sent or dropped.
func (s *Sender) sendFrom(index int) int {
	if !s.socket.gsoEnabled.Load() && slices.ContainsFunc(s.slots[index:], func(slot sendSlot) bool { return slot.countDatagrams() > 1 }) {
		s.sendWithoutGSO(index, len(s.slots))
		return len(s.slots) - index
	}
	method, endIndex, flags := s.slots[index].method, index+1, 0
	for endIndex < len(s.slots) && s.slots[endIndex].method == method {
		endIndex++
	}
	if method == MethodSplice {
		return s.spliceMessages(index, endIndex)
	}
	if method == MethodZeroCopy {
		flags = unix.MSG_ZEROCOPY
	}
	count, errno := s.transfer(unix.SYS_SENDMMSG, s.headers[index:endIndex], flags)
	if errno != 0 {
		return s.handleSendError(index, errno)
	}
	return count
}

// handleSendError returns 0 if the message at index is to be sent again, and 1 if it has been sent or dropped.
func (s *Sender) handleSendError(index int, errno unix.Errno) int {
	slot := &s.slots[index]
	isSegmented := slot.countDatagrams() > 1
	switch {
	case errno == unix.EINTR:
		return 0
	case slot.method == MethodZeroCopy:
		// The limit on locked memory gives the same error as a full queue.
		slot.method = MethodCopy
		return 0
	case errno == unix.EIO && isSegmented:
		// The kernel accepts UDP_SEGMENT even where the route cannot offload checksums.
		if s.socket.gsoEnabled.Swap(false) {
			s.socket.logger.Warn("sendmmsg returned EIO; UDP segmentation offload is now off", "address", s.socket.localAddress)
		}
		return 0
	case errno == unix.EMSGSIZE && !s.isFallback, errno == unix.EINVAL && isSegmented:
		// The kernel fragments a datagram above the path MTU, but refuses such a segment; before Linux 6.14 with EINVAL.
		s.sendWithoutGSO(index, index+1)
		return 1
	case errno != unix.ENOBUFS && errno != unix.EAGAIN && s.errorQueue != nil && !slot.isRepeated:
		// The kernel reports an ICMP error about any destination as the result of the next send.
		slot.isRepeated = true
		return 0
	default:
		s.socket.sendDrops.Add(uint64(slot.countDatagrams()))
		return 1
	}
}

// sendWithoutGSO sends each datagram of the messages in [firstIndex, endIndex) as its own message, which the kernel may fragment.
func (s *Sender) sendWithoutGSO(firstIndex, endIndex int) {
	if s.fallback == nil {
		s.fallback = s.socket.NewSender()
		s.fallback.transfer, s.fallback.isFallback = s.transfer, true
	}
	if s.socket.dontFragment {
		s.socket.setMTUDiscovery(unix.IP_PMTUDISC_WANT)
		defer s.socket.setMTUDiscovery(unix.IP_PMTUDISC_DO)
	}
	for index := firstIndex; index < endIndex; index++ {
		slot := &s.slots[index]
		segmentSize := slot.length
		if slot.countDatagrams() > 1 {
			segmentSize = int(slot.control.segmentSize)
		}
		missingLength := 0
		for _, vector := range s.getVectors(index) {
			for data := unsafe.Slice(vector.Base, vector.Len); len(data) > 0; {
				if missingLength == 0 {
					s.fallback.Begin(slot.destination.decodeAddress(), 0)
					s.fallback.getCurrentSlot().source = slot.source
					missingLength = segmentSize
				}
				length := min(missingLength, len(data))
				s.fallback.Append(data[:length])
				data, missingLength = data[length:], missingLength-length
			}
		}
	}
	s.fallback.Flush()
}

// Send sends one datagram at once, for callers that have too few for a Sender. A failure is counted in Stats.SendDrops.
func (s *Socket) Send(destination netip.AddrPort, datagram []byte) {
	var name socketAddress
	nameLength := name.encodeAddress(destination, s.localAddress.Addr().Is6())
	vector := makeVector(datagram)
	headers := [1]messageHeader{{Msghdr: unix.Msghdr{Name: &name[0], Namelen: nameLength, Iov: &vector, Iovlen: 1}}}
	if _, errno := s.transferMessages(unix.SYS_SENDMMSG, headers[:], 0); errno != 0 {
		s.sendDrops.Add(1)
	}
}
