// Package connkeeper keeps an edge's connections across its processes (journal/connection-checkpoints.md). The supervisor's Keeper
// holds a copy of each socket, and a file in memory to which the edge's Store writes the checkpoints. So a response never waits for the supervisor.
package connkeeper

import (
	"encoding/binary"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// descriptorsVariable names a child's inherited file descriptors: the channel and the file of checkpoints.
	descriptorsVariable = "SPILLWAY_KEEPER_DESCRIPTORS"
	// maxSlotCount bounds the connections of one edge. As a slot, it ends the Keeper's messages to a new process.
	maxSlotCount = 1 << 20
	// noSocket stands for the descriptor of a message without one. Such a message frees its slot.
	noSocket = -1

	slotIndexLength, descriptorLength = 4, 4
)

// channel is one end of a socket pair. Each message is the index of a slot in the file of checkpoints, with that connection's socket.
type channel struct{ *os.File }

// sendMessage waits while the channel is full. Each attempt calls withSocket, which passes the descriptor to send.
func (c channel) sendMessage(slot uint32, withSocket func(send func(socket int))) error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	var sendErr error
	err = raw.Write(func(descriptor uintptr) bool {
		sendErr = nil
		withSocket(func(socket int) {
			var rights []byte
			if socket != noSocket {
				rights = unix.UnixRights(socket)
			}
			sendErr = unix.Sendmsg(int(descriptor), binary.LittleEndian.AppendUint32(nil, slot), rights, nil, unix.MSG_NOSIGNAL)
		})
		return !errors.Is(sendErr, unix.EAGAIN)
	})
	return errors.Join(err, sendErr)
}

func withoutSocket(send func(socket int)) { send(noSocket) }

// receiveMessage returns a bare descriptor, because an os.File would wake this process for each of the socket's packets.
// The kernel omits the socket if this process has too many open files.
func (c channel) receiveMessage() (slot uint32, socket int, err error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return 0, noSocket, err
	}
	data, control := make([]byte, slotIndexLength), make([]byte, unix.CmsgSpace(descriptorLength))
	var length, controlLength int
	var receiveErr error
	err = raw.Read(func(descriptor uintptr) bool {
		// A peer that has exited with unread messages causes one ECONNRESET, before those that it has sent.
		for receiveErr = unix.ECONNRESET; errors.Is(receiveErr, unix.ECONNRESET); {
			length, controlLength, _, _, receiveErr = unix.Recvmsg(int(descriptor), data, control, unix.MSG_CMSG_CLOEXEC)
		}
		return !errors.Is(receiveErr, unix.EAGAIN)
	})
	if err = errors.Join(err, receiveErr); err == nil && length < slotIndexLength {
		err = io.EOF
	}
	if err != nil {
		return 0, noSocket, err
	}
	socket = noSocket
	if messages, _ := unix.ParseSocketControlMessage(control[:controlLength]); len(messages) > 0 {
		if descriptors, _ := unix.ParseUnixRights(&messages[0]); len(descriptors) > 0 {
			socket = descriptors[0]
		}
	}
	return binary.LittleEndian.Uint32(data), socket, nil
}
