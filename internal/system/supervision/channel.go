package supervision

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/rawsocket"
)

const (
	// descriptorsVariable lists a child's inherited file descriptors: the channel, and then the listeners of its predecessor.
	descriptorsVariable = "SPILLWAY_SUPERVISOR_DESCRIPTORS"
	maxMessageLength    = 16 << 10
	sendTimeout         = time.Second
	descriptorLength    = 4
)

// Channel is one end of the channel. Only one goroutine may call ReceiveMessage.
type Channel struct {
	connection *net.UnixConn
	reader     *rawsocket.Reader
	buffer     [maxMessageLength]byte
}

// newChannel closes file.
func newChannel(file *os.File) (*Channel, error) {
	defer file.Close()
	connection, err := net.FileConn(file)
	unixConnection, isUnix := connection.(*net.UnixConn)
	if !isUnix {
		return nil, errors.Join(fmt.Errorf("the first descriptor of %s must be a Unix socket", descriptorsVariable), err)
	}
	return &Channel{connection: unixConnection, reader: rawsocket.NewReader(unixConnection)}, nil
}

// SetListening makes a bound TCP socket accept or refuse connections, in every process that has it.
func SetListening(socket syscall.Conn, isListening bool) error {
	return controlSocket(socket, func(descriptor int) error {
		if isListening {
			return os.NewSyscallError("listen", unix.Listen(descriptor, math.MaxInt32)) // The kernel lowers it to net.core.somaxconn.
		}
		return os.NewSyscallError("shutdown", unix.Shutdown(descriptor, unix.SHUT_RD))
	})
}

func controlSocket(socket syscall.Conn, control func(descriptor int) error) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { err = control(int(descriptor)) })
	return errors.Join(controlErr, err)
}

// AttachChannel makes command inherit childFiles, which the caller closes after the start: the channel's other end, and duplicates of listeners.
func AttachChannel(command *exec.Cmd, listeners []*os.File) (channel *Channel, childFiles []*os.File, err error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	childFile := os.NewFile(uintptr(pair[1]), "supervisor")
	if channel, err = newChannel(os.NewFile(uintptr(pair[0]), "node")); err != nil {
		return nil, nil, errors.Join(err, childFile.Close())
	}
	childFiles = []*os.File{childFile}
	for _, listener := range listeners {
		// After a failure, the child cannot bind its port, and reports that.
		_ = controlSocket(listener, func(descriptor int) error {
			duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
			if err == nil {
				childFiles = append(childFiles, os.NewFile(uintptr(duplicate), "listener"))
			}
			return err
		})
	}
	var descriptors []string
	for _, file := range childFiles {
		command.ExtraFiles = append(command.ExtraFiles, file)
		descriptors = append(descriptors, strconv.Itoa(syscall.Stderr+len(command.ExtraFiles)))
	}
	command.Env = append(command.Environ(), descriptorsVariable+"="+strings.Join(descriptors, " "))
	return channel, childFiles, nil
}

// InheritChannel returns what the parent has passed to AttachChannel. channel is nil without such a parent, and in a second call.
func InheritChannel() (channel *Channel, listeners []net.Listener, err error) {
	fields := strings.Fields(os.Getenv(descriptorsVariable))
	_ = os.Unsetenv(descriptorsVariable) // It cannot fail for a valid name.
	for index, field := range fields {
		descriptor, err := strconv.ParseUint(field, 10, 31)
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", descriptorsVariable, err)
		}
		file := os.NewFile(uintptr(descriptor), "inherited")
		if index == 0 {
			if channel, err = newChannel(file); err != nil {
				return nil, nil, err
			}
			continue
		}
		listener, err := net.FileListener(file)
		if err = errors.Join(err, file.Close()); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", descriptorsVariable, err)
		}
		listeners = append(listeners, listener)
	}
	return channel, listeners, nil
}

// SendMessage sends message as JSON, with a duplicate of socket unless that is nil. It fails if the channel stays full for sendTimeout.
func (c *Channel) SendMessage(message any, socket syscall.Conn) error {
	data, err := json.Marshal(message)
	if err != nil || socket == nil && rawsocket.TrySend(c.connection, data, netip.AddrPort{}) {
		return err
	}
	_ = c.connection.SetWriteDeadline(time.Now().Add(sendTimeout)) // After Close, the write fails too.
	if socket == nil {
		_, err = c.connection.Write(data)
		return err
	}
	return controlSocket(socket, func(descriptor int) error {
		_, _, err := c.connection.WriteMsgUnix(data, unix.UnixRights(descriptor), nil)
		return err
	})
}

// ReceiveMessage decodes the next message into message. The caller closes socket, which is nil if the message has none.
func (c *Channel) ReceiveMessage(message any) (socket *os.File, err error) {
	control := make([]byte, unix.CmsgSpace(descriptorLength))
	received, err := c.reader.ReadMessage(c.buffer[:], control)
	length := received.Length
	if length == 0 {
		return nil, cmp.Or(err, io.EOF)
	}
	// The kernel omits the descriptor if this process has too many open files.
	if controlMessages, _ := unix.ParseSocketControlMessage(control[:received.ControlLength]); len(controlMessages) > 0 {
		if descriptors, _ := unix.ParseUnixRights(&controlMessages[0]); len(descriptors) > 0 {
			socket = os.NewFile(uintptr(descriptors[0]), "socket")
		}
	}
	if err := json.Unmarshal(c.buffer[:length], message); err != nil {
		_ = socket.Close() // It may be nil.
		return nil, fmt.Errorf("decode a message of %d bytes: %w", length, err)
	}
	return socket, nil
}

// Close ends the calls in progress at both ends.
func (c *Channel) Close() error { return c.connection.Close() }
