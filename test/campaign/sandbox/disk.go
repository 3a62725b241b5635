package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	diskSize = "1G"
	// shutdownRequest is EXT4_IOC_SHUTDOWN. With shutdownWithoutFlush, neither data nor the journal is written.
	shutdownRequest      = 0x8004587d
	shutdownWithoutFlush = 2
	// corruptFileShare is the probability that a corruption changes any one file.
	corruptFileShare = 0.3
	// A slow disk blocks writes for slowDiskFreeze, and then accepts them for slowDiskThaw.
	slowDiskFreeze = 400 * time.Millisecond
	slowDiskThaw   = 20 * time.Millisecond
)

// disk is an ext4 file system on a loop device.
type disk struct {
	imagePath, mountPath string
}

func (d *disk) getDataDirectory() string   { return filepath.Join(d.mountPath, "data") }
func (d *disk) getBackupDirectory() string { return d.imagePath + ".backup" }

func (d *disk) create() error {
	return runSteps(
		func() error { return os.Mkdir(d.mountPath, 0o700) },
		func() error { return runProgram("mkfs.ext4", "-q", "-m", "0", "-b", "4096", d.imagePath, diskSize) },
		d.mount)
}

func (d *disk) mount() error {
	return runProgram("mount", "--no-mtab", "-o", "loop,discard", d.imagePath, d.mountPath)
}

// cutPower fails all further I/O, and discards what was not synced.
func (d *disk) cutPower() error {
	directory, err := os.Open(d.mountPath)
	if err != nil {
		return err
	}
	defer directory.Close()
	return os.NewSyscallError("EXT4_IOC_SHUTDOWN", unix.IoctlSetPointerInt(int(directory.Fd()), shutdownRequest, shutdownWithoutFlush))
}

// sync makes a fault's changes durable, so that a later power loss does not destroy the files a second time.
func (d *disk) sync() error { return runProgram("sync", "--file-system", d.mountPath) }

// remount replays the file system's journal after cutPower.
func (d *disk) remount() error {
	// A usage probe can hold a descriptor for a moment.
	err := syscall.Unmount(d.mountPath, 0)
	for attempt := 0; errors.Is(err, syscall.EBUSY) && attempt < 100; attempt++ {
		time.Sleep(50 * time.Millisecond)
		err = syscall.Unmount(d.mountPath, 0)
	}
	if err != nil {
		return fmt.Errorf("unmount %s: %w", d.mountPath, err)
	}
	return d.mount()
}

// freeze blocks writes. A shell thaws the disk when its input ends, and so also if this process is killed.
func (d *disk) freeze() (undoFunc, error) {
	command := exec.Command("sh", "-c", `fsfreeze -f "$1" && echo && read -r _; fsfreeze -u "$1"`, "sh", d.mountPath)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		return nil, err
	}
	if _, err := output.Read(make([]byte, 1)); err != nil {
		return nil, fmt.Errorf("freeze %s: %w", d.mountPath, errors.Join(err, command.Wait()))
	}
	return func() error { return runSteps(input.Close, command.Wait) }, nil
}

// throttleUntil freezes and thaws the disk in cycles.
func (d *disk) throttleUntil(endTime time.Time) error {
	for ; time.Now().Before(endTime); time.Sleep(slowDiskThaw) {
		thaw, err := d.freeze()
		if err != nil {
			return err
		}
		time.Sleep(slowDiskFreeze)
		if err := thaw(); err != nil {
			return err
		}
	}
	return nil
}

// fill takes all free space.
func (d *disk) fill() (undoFunc, error) {
	file, err := os.Create(filepath.Join(d.mountPath, "filler"))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// ext4 keeps the blocks that it allocated before it ran out.
	if err := unix.Fallocate(int(file.Fd()), 0, 0, 1<<32); !errors.Is(err, unix.ENOSPC) {
		return nil, fmt.Errorf("fallocate %s: expected ENOSPC: %w", file.Name(), err)
	}
	return func() error { return os.Remove(file.Name()) }, nil
}

// backUp copies the data directory while it is in use, as a file-level backup would. Files that vanish are omitted.
func (d *disk) backUp() error { return replaceDirectory(d.getDataDirectory(), d.getBackupDirectory()) }

func (d *disk) restoreBackup() error {
	return replaceDirectory(d.getBackupDirectory(), d.getDataDirectory())
}

func (d *disk) erase() error { return os.RemoveAll(d.getDataDirectory()) }

// replaceDirectory makes destination a copy of source.
func replaceDirectory(source, destination string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return filepath.WalkDir(source, func(path string, entry fs.DirEntry, err error) error {
		target := destination + path[len(source):]
		if err == nil && entry.IsDir() {
			return os.Mkdir(target, 0o700)
		}
		var data []byte
		if err == nil {
			data, err = os.ReadFile(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		return os.WriteFile(target, data, 0o600)
	})
}

// corrupt inverts one byte in each of a random subset of the files.
func (d *disk) corrupt(random *rand.Rand) error {
	return filepath.WalkDir(d.getDataDirectory(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || random.Float64() > corruptFileShare {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil || len(data) == 0 {
			return err
		}
		data[random.IntN(len(data))] ^= 0xff
		return os.WriteFile(path, data, 0o600)
	})
}

// measureData returns the total size of the files in the data directory.
func (d *disk) measureData() int64 {
	var totalSize int64
	// A file that vanishes, or a disk without power, counts as empty.
	_ = filepath.Walk(d.getDataDirectory(), func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			totalSize += info.Size()
		}
		return nil
	})
	return totalSize
}
