package connkeeper

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/bolero-sports/spillway/internal/system/process"
)

// getMaxDescriptor leaves an eighth of the supervisor's file limit for its other work. A socket beyond it ends with its edge's process.
var getMaxDescriptor = sync.OnceValue(func() int { return process.GetFileLimit() / 8 * 7 })

// Keeper holds the connections of one edge in its supervisor. The zero value is ready for use.
type Keeper struct {
	checkpoints *os.File
	channel     channel
	receiver    sync.WaitGroup

	mutex sync.Mutex
	// sockets maps slots to descriptors.
	sockets map[uint32]int
}

// AttachProcess makes command inherit the connections. The caller closes childFiles after the start, and calls DetachProcess after
// the exit. No two processes ever have the same checkpoints, because the next call must follow that.
func (k *Keeper) AttachProcess(command *exec.Cmd) (childFiles []*os.File, err error) {
	defer func() {
		if err != nil {
			k.Close()
		}
	}()
	if k.checkpoints == nil {
		descriptor, err := unix.MemfdCreate("spillway-checkpoints", unix.MFD_CLOEXEC)
		if err != nil {
			return nil, os.NewSyscallError("memfd_create", err)
		}
		k.checkpoints = os.NewFile(uintptr(descriptor), "checkpoints")
	}
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	k.channel, childFiles = channel{os.NewFile(uintptr(pair[0]), "edge")}, []*os.File{os.NewFile(uintptr(pair[1]), "keeper")}
	command.ExtraFiles = append(command.ExtraFiles, childFiles[0], k.checkpoints)
	last := syscall.Stderr + len(command.ExtraFiles)
	command.Env = append(command.Environ(), fmt.Sprintf("%s=%d %d", descriptorsVariable, last-1, last))
	k.receiver.Go(func() {
		if k.sendSockets() == nil {
			k.receiveSockets()
		}
	})
	return childFiles, nil
}

func (k *Keeper) sendSockets() error {
	k.mutex.Lock()
	slots := slices.Collect(maps.Keys(k.sockets))
	k.mutex.Unlock()
	for _, slot := range slots {
		err := k.channel.sendMessage(slot, func(send func(int)) {
			k.mutex.Lock()
			defer k.mutex.Unlock()
			if socket, isKept := k.sockets[slot]; isKept {
				send(socket)
			}
		})
		if errors.Is(err, unix.ETOOMANYREFS) { // This user has too many descriptors in transit.
			k.replaceSocket(slot, noSocket)
		} else if err != nil {
			return err
		}
	}
	return k.channel.sendMessage(maxSlotCount, withoutSocket)
}

func (k *Keeper) receiveSockets() {
	for {
		slot, socket, err := k.channel.receiveMessage()
		if err != nil {
			return
		}
		k.replaceSocket(slot%maxSlotCount, socket)
	}
}

func (k *Keeper) replaceSocket(slot uint32, socket int) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if previous, isKept := k.sockets[slot]; isKept {
		unix.Close(previous)
		delete(k.sockets, slot)
	}
	switch {
	case socket == noSocket:
	case socket >= getMaxDescriptor():
		unix.Close(socket)
	case k.sockets == nil:
		k.sockets = map[uint32]int{slot: socket}
	default:
		k.sockets[slot] = socket
	}
}

// DetachProcess takes the last messages of the process, which has exited.
func (k *Keeper) DetachProcess() {
	if raw, err := k.channel.SyscallConn(); err == nil {
		// A child that another goroutine is starting may still have a copy of the other end.
		_ = raw.Control(func(descriptor uintptr) { _ = unix.Shutdown(int(descriptor), unix.SHUT_RDWR) })
	}
	k.receiver.Wait()
	k.channel.Close()
}

// CloseConnections ends the connections, also in a process that has them. It may be called concurrently with the other methods.
func (k *Keeper) CloseConnections() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, socket := range k.sockets {
		_ = unix.Shutdown(socket, unix.SHUT_RDWR) // It fails if the client has reset the connection.
		unix.Close(socket)
	}
	k.sockets = nil
}

// Close ends the connections, and discards their checkpoints. No process may be attached.
func (k *Keeper) Close() {
	k.CloseConnections()
	_ = k.checkpoints.Close() // It may be nil.
	k.checkpoints = nil
}
